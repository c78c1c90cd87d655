package storage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"strings"
)

// A segment file is a header followed by records. Integers are big-endian.
//
//	header: "KWL", version u8, number u64, salt u64, previous segment's length u64, CRC-32C u32
//	record: one or more blocks
//	block:  salt u64, flags | length u32, synced length u32, payload CRC u32, header CRC u32, payload
//
// The salt is random per segment, so neither the stale content of a reused file
// nor a payload can pass for a record. The synced length is the part of the
// segment that was durable when the record was written: it tells corruption of
// synced data from a torn write.
const (
	segmentMagic       = "KWL"
	segmentSuffix      = ".log"
	segmentHeaderBytes = 32
	blockHeaderBytes   = 24
)

// The flags of a block. A record of one block has neither.
const (
	hasNextBlock     = 1 << 31
	hasPreviousBlock = 1 << 30
	blockFlagsMask   = hasNextBlock | hasPreviousBlock
)

type segmentHeader struct {
	number         uint64
	salt           [8]byte
	previousLength int64
	// isSalvaged is set if the stored header is invalid. The salt may then be that of a reused file's stale content.
	isSalvaged bool
}

// unknownLength is the previousLength after a segment whose end the scan could not determine.
const unknownLength = -1

type blockHeader struct {
	flags        uint32
	length       int64
	syncedLength int64
	payloadCRC   uint32
}

func formatSegmentName(number uint64) string { return fmt.Sprintf("%012d%s", number, segmentSuffix) }

func parseSegmentName(name string) (uint64, bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
	return number, err == nil && name == formatSegmentName(number)
}

// putCRC stores the checksum of the rest of header in its last four bytes.
func putCRC(header []byte) {
	end := len(header) - crc32.Size
	binary.BigEndian.PutUint32(header[end:], crc32.Checksum(header[:end], crcTable))
}

func hasValidCRC(header []byte) bool {
	end := len(header) - crc32.Size
	return binary.BigEndian.Uint32(header[end:]) == crc32.Checksum(header[:end], crcTable)
}

// checkMagic checks the magic and version at the start of a checksummed header.
// A mismatch is not ErrCorrupt: the data is intact and must not be discarded.
func checkMagic(name string, header []byte, magic string) error {
	if actual := header[:len(magic)]; string(actual) != magic || header[len(magic)] != formatVersion {
		return fmt.Errorf("%s has format %q version %d, expected %q version %d", name, actual, header[len(magic)], magic, formatVersion)
	}
	return nil
}

func (h *segmentHeader) encode() []byte {
	buffer := binary.BigEndian.AppendUint64(append([]byte(segmentMagic), formatVersion), h.number)
	buffer = binary.BigEndian.AppendUint64(append(buffer, h.salt[:]...), uint64(h.previousLength))
	buffer = append(buffer, make([]byte, crc32.Size)...)
	putCRC(buffer)
	return buffer
}

func readSegmentHeader(file io.ReaderAt, number uint64) (segmentHeader, error) {
	buffer := make([]byte, segmentHeaderBytes)
	if err := readExactly(file, buffer, 0); err != nil {
		return segmentHeader{}, err
	}
	name := formatSegmentName(number)
	if !hasValidCRC(buffer) || binary.BigEndian.Uint64(buffer[4:]) != number {
		return segmentHeader{}, fmt.Errorf("header of %s: %w", name, ErrCorrupt)
	}
	header := segmentHeader{number: number, salt: [8]byte(buffer[12:]), previousLength: int64(binary.BigEndian.Uint64(buffer[20:]))}
	return header, checkMagic(name, buffer, segmentMagic)
}

// appendRecord appends the concatenation of parts as blocks of at most blockBytes.
func (h *segmentHeader) appendRecord(buffer []byte, syncedLength int64, blockBytes int, parts [][]byte) []byte {
	start, flags := len(buffer), uint32(0)
	buffer = append(buffer, make([]byte, blockHeaderBytes)...)
	for _, part := range parts {
		for len(part) > 0 {
			length := min(len(part), start+blockHeaderBytes+blockBytes-len(buffer))
			if buffer, part = append(buffer, part[:length]...), part[length:]; len(part) > 0 {
				h.putBlockHeader(buffer[start:], flags|hasNextBlock, syncedLength)
				start, flags = len(buffer), hasPreviousBlock
				buffer = append(buffer, make([]byte, blockHeaderBytes)...)
			}
		}
	}
	h.putBlockHeader(buffer[start:], flags, syncedLength)
	return buffer
}

func (h *segmentHeader) putBlockHeader(block []byte, flags uint32, syncedLength int64) {
	header, payload := block[:blockHeaderBytes], block[blockHeaderBytes:]
	copy(header, h.salt[:])
	binary.BigEndian.PutUint32(header[8:], flags|uint32(len(payload)))
	binary.BigEndian.PutUint32(header[12:], uint32(syncedLength))
	binary.BigEndian.PutUint32(header[16:], crc32.Checksum(payload, crcTable))
	putCRC(header)
}

func (h *segmentHeader) parseBlockHeader(data []byte) (blockHeader, bool) {
	if len(data) < blockHeaderBytes || [8]byte(data) != h.salt || !hasValidCRC(data[:blockHeaderBytes]) {
		return blockHeader{}, false
	}
	header := blockHeader{
		flags:        binary.BigEndian.Uint32(data[8:]) & blockFlagsMask,
		length:       int64(binary.BigEndian.Uint32(data[8:]) &^ blockFlagsMask),
		syncedLength: int64(binary.BigEndian.Uint32(data[12:])),
		payloadCRC:   binary.BigEndian.Uint32(data[16:]),
	}
	return header, header.length <= maxBlockBytes
}

// readRecord returns the payload of the record at offset and the length of its
// blocks. It uses the capacity of reused, which may be nil.
func (h *segmentHeader) readRecord(file io.ReaderAt, offset int64, reused []byte) (record []byte, storedBytes int64, err error) {
	record = reused[:0]
	buffer := make([]byte, blockHeaderBytes)
	for {
		if err := readExactly(file, buffer, offset+storedBytes); err != nil {
			return nil, 0, err
		}
		header, valid := h.parseBlockHeader(buffer)
		if !valid || (header.flags&hasPreviousBlock != 0) != (storedBytes > 0) {
			break
		}
		start := len(record)
		record = slices.Grow(record, int(header.length))[:start+int(header.length)]
		if err := readExactly(file, record[start:], offset+storedBytes+blockHeaderBytes); err != nil {
			return nil, 0, err
		}
		if crc32.Checksum(record[start:], crcTable) != header.payloadCRC {
			break
		}
		if storedBytes += blockHeaderBytes + header.length; header.flags&hasNextBlock == 0 {
			return record, storedBytes, nil
		}
	}
	return nil, 0, fmt.Errorf("record at offset %d of %s: %w", offset, formatSegmentName(h.number), ErrCorrupt)
}
