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

// AppendUvarints appends each of values. For fields of unpredictable lengths it is faster than binary.AppendUvarint.
// It may overwrite the spare capacity after its result.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	if spare := buffer[len(buffer):cap(buffer)]; hasFastBitExtract && len(values) > 0 && len(spare) >= len(values)*binary.MaxVarintLen64 {
		return buffer[:len(buffer)+encodeVarints(&spare[0], values)]
	}
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// EncodeZigzag returns the unsigned value that binary.AppendVarint writes for value.
func EncodeZigzag(value int64) uint64 { return uint64(value<<1 ^ value>>63) }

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
