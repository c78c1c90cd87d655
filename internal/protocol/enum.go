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
	value := decoder.Uint8()
	if int(value) >= len(names) || names[value] == "" {
		decoder.Failf("%s %d is undefined", field, value)
		return 0
	}
	return T(value)
}
