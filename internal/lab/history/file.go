package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// FileHeader starts a history file, and changes with the encoding of a segment. Each
// segment follows as its length, a big-endian uint32, and its bytes.
const FileHeader = "kiwara history 1\n"

// WriteSegment appends an encoded segment to a history file.
func WriteSegment(file io.Writer, data []byte) error {
	if err := binary.Write(file, binary.BigEndian, uint32(len(data))); err != nil {
		return err
	}
	_, err := file.Write(data)
	return err
}

// VisitFile passes each segment of a history file to visit.
func VisitFile(file io.Reader, visit func(*Segment) error) error {
	reader := bufio.NewReader(file)
	if header, _ := reader.Peek(len(FileHeader)); string(header) != FileHeader {
		return fmt.Errorf("the file starts with %q, expected %q", header, FileHeader)
	}
	_, err := reader.Discard(len(FileHeader))
	for err == nil {
		var length uint32
		if err = binary.Read(reader, binary.BigEndian, &length); err == nil {
			err = visitSegment(reader, length, visit)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func visitSegment(reader io.Reader, length uint32, visit func(*Segment) error) error {
	data, err := io.ReadAll(io.LimitReader(reader, int64(length)))
	if err != nil {
		return err
	}
	if len(data) < int(length) {
		return fmt.Errorf("the last segment has %d bytes, expected %d", len(data), length)
	}
	segment, err := DecodeSegment(data)
	if err != nil {
		return err
	}
	return visit(segment)
}
