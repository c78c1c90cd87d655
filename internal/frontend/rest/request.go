package rest

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/buger/jsonparser"

	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/platform/jsonfile"
)

const (
	maxBodyBytes       = 4096
	maxBundleBodyBytes = 256 << 10
	defaultTimeout     = 30 * time.Second
)

// value is the text of a field. A JSON number keeps its digits.
type value struct {
	name, text string
	// isArray is set for a JSON array, whose text is its encoding.
	isArray bool
}

// commonFields belong to every request that is not a stream.
type commonFields struct {
	Timeout time.Duration `json:"timeout,omitempty"`
}

// readValues merges the fields of the path, the query and the JSON body.
func (r *route) readValues(request *http.Request, body []byte) (values []value, err error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		for _, text := range query[name] {
			values = append(values, value{name: name, text: text})
		}
	}
	if name := r.getPathParameter(); name != "" {
		values = append(values, value{name: name, text: request.PathValue(name)})
	}
	if len(body) == 0 {
		return values, nil
	}
	body, err = validateBody(body, r.maxBodyBytes)
	if err == nil {
		values, err = appendMembers(values, body)
	}
	if err != nil {
		return nil, fmt.Errorf("request body: %w", err)
	}
	return values, nil
}

// validateBody returns valid JSON.
func validateBody(body []byte, maxBytes int64) (json.RawMessage, error) {
	if int64(len(body)) > maxBytes {
		return nil, fmt.Errorf("input exceeds the limit of %d bytes", maxBytes)
	}
	if json.Valid(body) {
		return body, nil
	}
	var decoded json.RawMessage
	err := jsonfile.Decode(bytes.NewReader(body), maxBytes, &decoded) // It handles a byte order mark, and locates an error.
	return decoded, err
}

// appendMembers takes valid JSON, which jsonparser does not check. Unlike a map, the result keeps repeated members.
func appendMembers(values []value, encoded []byte) ([]value, error) {
	if bytes.TrimSpace(encoded)[0] != '{' {
		return nil, fmt.Errorf("got %.64s, expected an object", encoded)
	}
	err := jsonparser.ObjectEach(encoded, func(name, text []byte, kind jsonparser.ValueType, _ int) (err error) {
		switch kind {
		case jsonparser.Object, jsonparser.Null:
			return fmt.Errorf("field %.64q is %.64s, expected a string, a number or a boolean", name, text)
		case jsonparser.String:
			text, err = jsonparser.Unescape(text, nil)
		default:
		}
		values = append(values, value{string(name), string(text), kind == jsonparser.Array})
		return err
	})
	return values, err
}

// decodeValues sets the fields of the struct that target points to.
func decodeValues(values []value, target any) error {
	structure := reflect.ValueOf(target).Elem()
	fields := trading.ListFields(structure.Type())
	isSet := make([]bool, len(fields))
	for _, v := range values {
		index := slices.IndexFunc(fields, func(field trading.Field) bool { return field.Key == v.name })
		switch {
		case index < 0:
			return fmt.Errorf("field %.64q is unknown, expected one of %v", v.name, listKeys(fields))
		case isSet[index]:
			return fmt.Errorf("field %q is repeated", v.name)
		case v.text == "":
			return fmt.Errorf("field %q is empty", v.name)
		}
		isSet[index] = true
		if err := decodeValue(v, structure.FieldByIndex(fields[index].Index)); err != nil {
			return err
		}
	}
	for i := range fields {
		if !isSet[i] && !fields[i].IsOptional {
			return fmt.Errorf("field %q is required", fields[i].Key)
		}
	}
	return nil
}

func listKeys(fields []trading.Field) (keys []string) {
	for _, field := range fields {
		keys = append(keys, field.Key)
	}
	return keys
}

func decodeValue(v value, target reflect.Value) error {
	if target.Kind() == reflect.Pointer {
		target.Set(reflect.New(target.Type().Elem()))
		target = target.Elem()
	}
	if operations, isBundle := reflect.TypeAssert[*bundle](target.Addr()); isBundle {
		return operations.decodeArray(v)
	} else if v.isArray {
		return fmt.Errorf("field %q is %.64s, expected a string, a number or a boolean", v.name, v.text)
	}
	if err := decodeText(v.text, target); err != nil {
		return fmt.Errorf("%s: %w", v.name, err)
	}
	return nil
}

func decodeText(text string, target reflect.Value) (err error) {
	var expected string
	switch pointer := target.Addr().Interface().(type) {
	case encoding.TextUnmarshaler:
		return pointer.UnmarshalText([]byte(text))
	case *time.Duration:
		expected = "a duration such as 30s"
		*pointer, err = time.ParseDuration(text)
	case *bool:
		expected = "true or false"
		*pointer, err = strconv.ParseBool(text)
	default:
		if target.Kind() == reflect.String {
			target.SetString(text)
			return nil
		}
		var number uint64
		expected = "a non-negative decimal integer"
		number, err = strconv.ParseUint(text, 10, target.Type().Bits())
		target.SetUint(number)
	}
	if err != nil {
		return fmt.Errorf("got %.64q, expected %s", text, expected)
	}
	return nil
}

// splitValues separates the values with name from the others.
func splitValues(values []value, name string) (named, others []value) {
	for _, v := range values {
		if v.name == name {
			named = append(named, v)
		}
	}
	return named, slices.DeleteFunc(values, func(v value) bool { return v.name == name })
}

// getPathParameter returns "" if the path has none.
func (r *route) getPathParameter() string {
	_, rest, _ := strings.Cut(r.path, "{")
	name, _, _ := strings.Cut(rest, "}")
	return name
}
