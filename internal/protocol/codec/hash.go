package codec

import (
	"bytes"
	"encoding/hex"
	"fmt"
)

// HashBytes is the length of a Hash.
const HashBytes = 32

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [HashBytes]byte

// Compare orders hashes lexicographically.
func (h Hash) Compare(other Hash) int { return bytes.Compare(h[:], other[:]) }

// Append appends h. Unlike the built-in append it calls no function, which costs as much as the copy.
func (h Hash) Append(buffer []byte) []byte {
	if cap(buffer)-len(buffer) < HashBytes {
		return append(buffer, h[:]...)
	}
	*(*Hash)(buffer[len(buffer):cap(buffer)]) = h
	return buffer[:len(buffer)+HashBytes]
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return DecodeHex(h[:], text) }

// DecodeHex fills destination from text, which must have exactly two
// hexadecimal digits per byte of destination.
func DecodeHex(destination, text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(destination) {
		return fmt.Errorf("expected %d hexadecimal digits, got %.200q", 2*len(destination), text)
	}
	copy(destination, decoded)
	return nil
}
