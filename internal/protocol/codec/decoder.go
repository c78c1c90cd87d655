package codec

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
)

// Decoder reads canonical values from untrusted bytes. The first error is
// sticky: later reads return zero values, so callers check Finish once.
// Returned slices alias the input.
type Decoder struct {
	data   []byte
	offset int
	err    error
}

// NewDecoder returns a Decoder at the start of data.
func NewDecoder(data []byte) *Decoder { return &Decoder{data: data} }

// Err returns the first error.
func (d *Decoder) Err() error { return d.err }

// Offset returns the number of bytes read.
func (d *Decoder) Offset() int { return d.offset }

// Remaining returns the number of unread bytes, which is 0 after an error.
func (d *Decoder) Remaining() int { return len(d.data) - d.offset }

// Failf records an error at the current offset unless one is recorded already.
func (d *Decoder) Failf(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("offset %d: %w", d.offset, fmt.Errorf(format, arguments...))
		d.offset = len(d.data)
	}
}

// Finish returns the first error, or an error if unread bytes remain.
func (d *Decoder) Finish() error {
	if d.Remaining() > 0 {
		d.Failf("%d trailing bytes", d.Remaining())
	}
	return d.err
}

// Raw reads length bytes. It returns nil on error.
func (d *Decoder) Raw(length int) []byte {
	if uint(length) > uint(d.Remaining()) {
		d.Failf("expected %d bytes, got %d", length, d.Remaining())
		return nil
	}
	start := d.offset
	d.offset += length
	return d.data[start:d.offset:d.offset]
}

// Fill reads len(destination) bytes into destination.
func (d *Decoder) Fill(destination []byte) { copy(destination, d.Raw(len(destination))) }

// Version reads a one-byte format version and fails unless it equals expected.
func (d *Decoder) Version(expected uint8) {
	if version := d.Uint8(); version != expected {
		d.Failf("format version is %d, expected %d", version, expected)
	}
}

// SkipByte reads the next byte if it equals value, and reports whether it did.
func (d *Decoder) SkipByte(value uint8) bool {
	if d.Remaining() == 0 || d.data[d.offset] != value {
		return false
	}
	d.offset++
	return true
}

// VersionUpTo reads a one-byte format version and fails unless it is 1 to latest.
func (d *Decoder) VersionUpTo(latest uint8) uint8 {
	version := d.Uint8()
	if version < 1 || version > latest {
		d.Failf("format version is %d, expected 1 to %d", version, latest)
	}
	return version
}

// Uint8 reads one byte.
func (d *Decoder) Uint8() uint8 {
	if d.offset == len(d.data) {
		d.Failf("expected 1 bytes, got 0")
		return 0
	}
	d.offset++
	return d.data[d.offset-1]
}

// Uint16 reads a big-endian uint16.
func (d *Decoder) Uint16() uint16 {
	if raw := d.Raw(2); raw != nil {
		return binary.BigEndian.Uint16(raw)
	}
	return 0
}

// Uint32 reads a big-endian uint32.
func (d *Decoder) Uint32() uint32 {
	if raw := d.Raw(4); raw != nil {
		return binary.BigEndian.Uint32(raw)
	}
	return 0
}

// Uint64 reads a big-endian uint64.
func (d *Decoder) Uint64() uint64 {
	if raw := d.Raw(8); raw != nil {
		return binary.BigEndian.Uint64(raw)
	}
	return 0
}

// Bool reads a byte that must be 0 or 1.
func (d *Decoder) Bool() bool {
	value := d.Uint8()
	if value > 1 {
		d.Failf("boolean is %d, expected 0 or 1", value)
	}
	return value == 1
}

// Uvarint reads an unsigned varint in its shortest form.
func (d *Decoder) Uvarint() uint64 {
	// Most values take at most four bytes, which are decoded without a branch on their length.
	if rest := d.data[d.offset:]; len(rest) >= 4 {
		word := binary.LittleEndian.Uint32(rest)
		bitCount := bits.TrailingZeros32(^word&0x80808080) + 1
		if word &= 1<<bitCount - 1; bitCount <= 32 && (word|1)>>(bitCount-8) != 0 {
			d.offset += bitCount / 8
			return uint64(word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21))
		}
	}
	value, length := binary.Uvarint(d.data[d.offset:])
	if length <= 0 || (length > 1 && d.data[d.offset+length-1] == 0) {
		d.Failf("truncated, overflowing or non-minimal varint")
		return 0
	}
	d.offset += length
	return value
}

// Uvarints is Uvarint for each of values. For the fields of one record it takes a fraction of the time.
func (d *Decoder) Uvarints(values []uint64) {
	if hasFastBitExtract && len(values) > 0 {
		if byteCount := decodeShortVarints(values, d.data[d.offset:]); byteCount > 0 {
			d.offset += byteCount
			return
		}
	}
	for i := range values {
		values[i] = d.Uvarint()
	}
}

// Uvarint32 reads an unsigned varint that must fit in a uint32.
func (d *Decoder) Uvarint32() uint32 { return uint32(d.CheckMaximum(d.Uvarint(), math.MaxUint32)) }

// Varint reads a zigzag-encoded signed varint in its shortest form.
func (d *Decoder) Varint() int64 { return DecodeZigzag(d.Uvarint()) }

// DecodeZigzag returns the signed value of a varint that was read as unsigned.
func DecodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }

// Int reads an unsigned varint that must be at most maximum.
func (d *Decoder) Int(maximum int) int { return int(d.CheckMaximum(d.Uvarint(), uint64(maximum))) }

// CheckMaximum returns value, or fails and returns 0 if it exceeds maximum.
func (d *Decoder) CheckMaximum(value, maximum uint64) uint64 {
	if value > maximum {
		d.failMaximum(value, maximum)
		return 0
	}
	return value
}

// failMaximum is separate so that CheckMaximum is inlined.
//
//go:noinline
func (d *Decoder) failMaximum(value, maximum uint64) {
	d.Failf("value %d exceeds the maximum %d", value, maximum)
}

// Count reads the length of a list whose elements take at least
// minElementBytes each. It fails if the remaining input cannot hold the list,
// so the result is safe to allocate.
func (d *Decoder) Count(minElementBytes int) int { return d.Int(d.Remaining() / minElementBytes) }

// Bytes reads length-prefixed bytes of at most maxLength.
func (d *Decoder) Bytes(maxLength int) []byte { return d.Raw(d.Int(maxLength)) }

// Hash reads one Hash.
func (d *Decoder) Hash() (hash Hash) {
	d.Fill(hash[:])
	return hash
}

// Hashes reads a list written by AppendHashes.
func (d *Decoder) Hashes() []Hash {
	hashes := make([]Hash, d.Count(HashBytes))
	for i := range hashes {
		hashes[i] = d.Hash()
	}
	return hashes
}

// SkipVarints skips count varints without checking that they are canonical.
func (d *Decoder) SkipVarints(count int) {
	const continuationBits = 0x8080808080808080
	for count >= 8 && d.Remaining() >= 8 && d.err == nil {
		count -= bits.OnesCount64(^d.Uint64() & continuationBits)
	}
	for count > 0 && d.err == nil {
		count -= int(^d.Uint8() >> 7)
	}
}
