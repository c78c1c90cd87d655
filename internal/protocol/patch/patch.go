// Package patch encodes content as its difference from an earlier version, the base.
//
// Both are sequences of pieces in numbered sections. The nth piece of a section is compared only with the nth of the
// base, at first at nearly the same offset, which runs at the speed of a comparison and suits lists whose elements change
// in place or are appended. If that fails in a long piece, an index of it finds what follows removed or inserted elements.
//
// A patch is the base's CRC-32C u32, the content's length u64, and then commands. Each has a literal's length and
// bytes, a length to copy from the base, and that copy's signed distance from the end of the previous one. Those are varints.
package patch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	wordBytes = 8
	// maxShiftBytes bounds the change in length of one modified element.
	maxShiftBytes = 2
	// After a difference, the search for the next match moves one byte further for each accelerationBytes without one.
	accelerationBytes = 32
	// A piece of at least minIndexedBytes is indexed once it has had maxUnmatchedBytes without a match of that length.
	minIndexedBytes, maxUnmatchedBytes = 512, 48
	// maxCopyBytes bounds one copy, for whose end a garbage collection would stop every goroutine.
	maxCopyBytes = 1 << 20
	headerBytes  = crc32.Size + wordBytes
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// ErrOtherBase marks a patch that was made against another base.
var ErrOtherBase = errors.New("the patch belongs to another base")

// Producer passes each piece of some content to write, in order. A piece is valid only during the call.
type Producer func(write func(section int, piece []byte))

// Base is the content that patches refer to. The zero value is empty.
type Base struct {
	content  []byte
	checksum uint32
	// pieces is indexed by section.
	pieces [][]span
}

type span struct{ start, end int }

// Reset replaces the content of b, and returns it. The result is valid until the next call. If the content has
// outgrown b, Reset calls produce again, because growing step by step would touch five times its size in new memory.
func (b *Base) Reset(produce Producer) []byte {
	if length := b.collectPieces(produce); length > cap(b.content) {
		b.reserveCapacity(length)
		b.collectPieces(produce)
	}
	b.checksum = crc32.Checksum(b.content, crcTable)
	return b.content
}

// reserveCapacity may discard the content, so Reset must follow.
func (b *Base) reserveCapacity(length int) {
	const spareDivisor = 8
	if length > cap(b.content) {
		b.content = make([]byte, 0, length+length/spareDivisor)
	}
}

func readContentLength(patch []byte) uint64 { return binary.BigEndian.Uint64(patch[crc32.Size:]) }

// collectPieces returns the length of the content, which it stores only if that fits into b.content.
func (b *Base) collectPieces(produce Producer) (length int) {
	b.content = b.content[:0]
	for section := range b.pieces {
		b.pieces[section] = b.pieces[section][:0]
	}
	produce(func(section int, piece []byte) {
		for len(b.pieces) <= section {
			b.pieces = append(b.pieces, nil)
		}
		b.pieces[section] = append(b.pieces[section], span{length, length + len(piece)})
		length += len(piece)
		if length <= cap(b.content) {
			b.content = append(b.content, piece...)
		}
	})
	return length
}

// Encode returns the patch that turns b into the content of produce. It reuses the capacity of buffer.
func (b *Base) Encode(buffer []byte, produce Producer) []byte {
	e := encoder{output: append(buffer[:0], make([]byte, headerBytes)...)}
	remaining, contentBytes := append([][]span(nil), b.pieces...), 0
	produce(func(section int, piece []byte) {
		var earlier span
		if section < len(remaining) && len(remaining[section]) > 0 {
			earlier, remaining[section] = remaining[section][0], remaining[section][1:]
		}
		contentBytes += len(piece)
		e.addPiece(piece, b.content[:earlier.end], earlier)
	})
	e.flushCommand()
	binary.BigEndian.PutUint32(e.output, b.checksum)
	binary.BigEndian.PutUint64(e.output[crc32.Size:], uint64(contentBytes))
	return e.output
}

// encoder collects the next command in literal and copied.
type encoder struct {
	output, literal []byte
	copied          span
	previousCopyEnd int
	index           windowIndex
}

// addPiece compares piece with earlier, which ends base.
func (e *encoder) addPiece(piece, base []byte, earlier span) {
	if bytes.Equal(piece, base[earlier.start:]) {
		e.addCopy(earlier)
		return
	}
	e.index.clear()
	isIndexable := min(len(piece), earlier.end-earlier.start) >= minIndexedBytes
	for offset, unmatchedBytes := earlier.start, 0; len(piece) > 0; {
		skippedBytes, matchOffset := e.findMatch(piece, base, offset)
		if unmatchedBytes += skippedBytes; isIndexable && unmatchedBytes > maxUnmatchedBytes && offset < len(base) {
			isIndexable = false
			e.index.build(base, span{offset, len(base)})
			continue
		}
		e.addLiteral(piece[:skippedBytes])
		piece = piece[skippedBytes:]
		matchBytes := countEqualBytes(piece, base[matchOffset:])
		if matchBytes >= maxUnmatchedBytes {
			unmatchedBytes = 0
		}
		e.addCopy(span{matchOffset, matchOffset + matchBytes})
		piece, offset = piece[matchBytes:], matchOffset+matchBytes
	}
}

// findMatch returns the offsets in piece and in base of a common word, or else their lengths.
func (e *encoder) findMatch(piece, base []byte, offset int) (pieceOffset, baseOffset int) {
	for i := 0; i+wordBytes <= len(piece) && (offset+i+wordBytes <= len(base) || !e.index.isEmpty()); i += 1 + i/accelerationBytes {
		if j, isFound := e.index.findWindow(base, piece[i:]); isFound {
			for i > 0 && j > 0 && piece[i-1] == base[j-1] {
				i, j = i-1, j-1
			}
			return i, j
		}
		word := binary.LittleEndian.Uint64(piece[i:])
		for _, shift := range [...]int{0, 1, -1, maxShiftBytes, -maxShiftBytes} {
			if j := offset + i + shift; j >= 0 && j+wordBytes <= len(base) && word == binary.LittleEndian.Uint64(base[j:]) {
				return i, j
			}
		}
	}
	return len(piece), len(base)
}

func countEqualBytes(a, b []byte) (count int) {
	length := min(len(a), len(b))
	for count+wordBytes <= length && binary.LittleEndian.Uint64(a[count:]) == binary.LittleEndian.Uint64(b[count:]) {
		count += wordBytes
	}
	for count < length && a[count] == b[count] {
		count++
	}
	return count
}

func (e *encoder) addLiteral(literal []byte) {
	if len(literal) > 0 && e.copied != (span{}) {
		e.flushCommand()
	}
	e.literal = append(e.literal, literal...)
}

func (e *encoder) addCopy(copied span) {
	switch {
	case copied.start == copied.end:
	case e.copied == span{}:
		e.copied = copied
	case e.copied.end == copied.start:
		e.copied.end = copied.end
	default:
		e.flushCommand()
		e.copied = copied
	}
}

func (e *encoder) flushCommand() {
	e.output = append(binary.AppendUvarint(e.output, uint64(len(e.literal))), e.literal...)
	e.output = binary.AppendUvarint(e.output, uint64(e.copied.end-e.copied.start))
	e.output = binary.AppendVarint(e.output, int64(e.copied.start-e.previousCopyEnd))
	e.literal, e.copied, e.previousCopyEnd = e.literal[:0], span{}, e.copied.end
}

// Apply returns the content that patch describes.
func Apply(base, patch []byte) ([]byte, error) {
	if len(patch) < headerBytes || binary.BigEndian.Uint32(patch) != crc32.Checksum(base, crcTable) {
		return nil, ErrOtherBase
	}
	contentBytes := readContentLength(patch)
	content := make([]byte, 0, min(contentBytes, uint64(len(base)+len(patch))))
	decoder, copyEnd := codec.NewDecoder(patch[headerBytes:]), 0
	for decoder.Remaining() > 0 && decoder.Err() == nil {
		content = append(content, decoder.Bytes(math.MaxInt)...)
		copyBytes := decoder.Int(len(base))
		start := copyEnd + int(decoder.Varint())
		if start < 0 || start > len(base)-copyBytes {
			return nil, fmt.Errorf("the patch copies %d bytes at offset %d of a base of %d", copyBytes, start, len(base))
		}
		copyEnd = start + copyBytes
		for part := range slices.Chunk(base[start:copyEnd], maxCopyBytes) {
			content = append(content, part...)
		}
	}
	if uint64(len(content)) != contentBytes {
		decoder.Failf("the patch gives %d bytes, expected %d", len(content), contentBytes)
	}
	return content, decoder.Finish()
}
