// Package codec provides the primitives of Kiwara's canonical binary formats:
// big-endian fixed-width integers, minimal varints and length-prefixed bytes.
// Every value has exactly one encoding, and Decoder rejects all others.
//
// Integers are written with encoding/binary: binary.BigEndian.AppendUint64,
// binary.AppendUvarint and binary.AppendVarint.
package codec

import "encoding/binary"

// AppendBytes appends value with a uvarint length prefix.
func AppendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(AppendCount(buffer, len(value)), value...)
}

// AppendCount appends a non-negative length or index as a uvarint.
func AppendCount(buffer []byte, count int) []byte {
	return binary.AppendUvarint(buffer, uint64(count))
}

// AppendBool appends 1 for true and 0 for false.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendHashes appends hashes with a uvarint count prefix.
func AppendHashes(buffer []byte, hashes []Hash) []byte {
	buffer = AppendCount(buffer, len(hashes))
	for i := range hashes {
		buffer = append(buffer, hashes[i][:]...)
	}
	return buffer
}
