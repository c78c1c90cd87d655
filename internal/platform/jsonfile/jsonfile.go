// Package jsonfile reads the JSON files that users write, and reports errors
// by line, field and value.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read decodes the file at path into target, as Decode does.
func Read(path string, maxBytes int64, target any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := Decode(file, maxBytes, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Decode decodes exactly one JSON value of at most maxBytes into target.
// The text is UTF-8, or UTF-16 with a byte order mark. Unknown and repeated fields are
// errors, and so are a null number or boolean, and a missing or null field that has the tag `jsonfile:"required"`.
func Decode(reader io.Reader, maxBytes int64, target any) error {
	utf8Reader := transform.NewReader(reader, unicode.BOMOverride(transform.Nop))
	text, err := io.ReadAll(io.LimitReader(utf8Reader, maxBytes+1))
	if err != nil {
		return err
	}
	if int64(len(text)) > maxBytes {
		return fmt.Errorf("input exceeds the limit of %d bytes", maxBytes)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return describeError(text, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: unexpected text after the JSON value", describeOffset(text, decoder.InputOffset()))
	}
	return checkFields(text, reflect.TypeOf(target))
}

func describeError(text []byte, err error) error {
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("%s: invalid JSON: %w", describeOffset(text, syntaxError.Offset), err)
	}
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("%s: field %q: expected %s, got %s",
			describeOffset(text, typeError.Offset), typeError.Field, typeError.Type.Kind(), typeError.Value)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("input ends before a complete JSON value")
	}
	return err
}

// describeOffset names the line of offset and quotes the text that precedes it.
func describeOffset(text []byte, offset int64) string {
	const excerptBytes = 40
	before := text[:min(int(offset), len(text))]
	start := max(bytes.LastIndexByte(before, '\n')+1, len(before)-excerptBytes)
	return fmt.Sprintf("line %d, at %#q", 1+bytes.Count(before, []byte("\n")), bytes.TrimSpace(before[start:]))
}
