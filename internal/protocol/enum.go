package protocol

import (
	"fmt"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// formatEnum returns the name of value. An undefined value has an empty name or none.
func formatEnum[T ~uint8](value T, names []string) string {
	if int(value) < len(names) && names[value] != "" {
		return names[value]
	}
	return fmt.Sprintf("undefined(%d)", uint8(value))
}

// readEnum reads one byte and fails unless it has a name.
func readEnum[T ~uint8](decoder *codec.Decoder, field string, names []string) T {
	return checkEnum[T](decoder, uint64(decoder.Uint8()), field, names)
}

// checkEnum is readEnum for a value that was already read. Every defined one is also a varint of one byte.
func checkEnum[T ~uint8](decoder *codec.Decoder, value uint64, field string, names []string) T {
	if value >= uint64(len(names)) || names[value] == "" {
		decoder.Failf("%s %d is undefined", field, value)
		return 0
	}
	return T(value)
}
