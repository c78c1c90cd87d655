package storage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
)

// CRC-32C gives every single flipped bit of a block a different syndrome, which
// therefore locates it. Other damage to n bytes has such a syndrome with
// probability 8n / 2^32, so the log's owner verifies each corrected record.
// A correction applies to one read. The file stays as it is until it is pruned.

// correctedFile reads a file with one bit inverted.
type correctedFile struct {
	file io.ReaderAt
	// bitIndex counts from the least significant bit of the first byte.
	bitIndex int64
}

func (f correctedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.file.ReadAt(buffer, offset)
	if index := f.bitIndex/8 - offset; index >= 0 && index < int64(count) {
		buffer[index] ^= 1 << (f.bitIndex % 8)
	}
	return count, err
}

// findFlippedBit returns the index of the bit whose inversion gives data the expected checksum.
func findFlippedBit(data []byte, expected uint32) (bitIndex int64, found bool) {
	syndrome := crc32.Checksum(data, crcTable) ^ expected
	// The syndrome of the last bit is the polynomial. Each earlier bit passes through one more shift.
	candidate := uint32(crc32.Castagnoli)
	for bitIndex = 8*int64(len(data)) - 1; bitIndex >= 0; bitIndex-- {
		if candidate == syndrome {
			return bitIndex, true
		}
		candidate = candidate>>1 ^ (candidate&1)*crc32.Castagnoli
	}
	return 0, false
}

// findFlippedHeaderBit is findFlippedBit for a header that ends with its own checksum.
func findFlippedHeaderBit(header []byte) (bitIndex int64, found bool) {
	end := len(header) - crc32.Size
	stored := binary.BigEndian.Uint32(header[end:])
	if syndrome := crc32.Checksum(header[:end], crcTable) ^ stored; bits.OnesCount32(syndrome) == 1 {
		return int64(8*end + bits.TrailingZeros32(bits.ReverseBytes32(syndrome))), true
	}
	return findFlippedBit(header[:end], stored)
}

// findFlippedBlockBit returns the index, within the block at offset, of its one flipped bit.
func (h *segmentHeader) findFlippedBlockBit(file io.ReaderAt, offset int64) (bitIndex int64, found bool) {
	buffer := make([]byte, blockHeaderBytes)
	if readExactly(file, buffer, offset) != nil {
		return 0, false
	}
	header, valid := h.parseBlockHeader(buffer)
	if !valid {
		return findFlippedHeaderBit(buffer)
	}
	payload := make([]byte, header.length)
	if readExactly(file, payload, offset+blockHeaderBytes) != nil {
		return 0, false
	}
	bitIndex, found = findFlippedBit(payload, header.payloadCRC)
	return 8*blockHeaderBytes + bitIndex, found
}

func (l *Log) mayCorrect(err error) bool {
	return l.options.AcceptCorrection != nil && errors.Is(err, ErrCorrupt)
}

// readCorrectedRecord is segmentHeader.readRecord with the correction that the options permit.
func (l *Log) readCorrectedRecord(file io.ReaderAt, header *segmentHeader, offset int64, buffer []byte) (record []byte, storedBytes int64, err error) {
	if record, storedBytes, err = header.readRecord(file, offset, buffer); !l.mayCorrect(err) {
		return record, storedBytes, err
	}
	if bitIndex, found := header.findFlippedBlockBit(file, offset); found {
		corrected, storedBytes, err := header.readRecord(correctedFile{file, 8*offset + bitIndex}, offset, buffer)
		if err == nil && l.options.AcceptCorrection(corrected) {
			return corrected, storedBytes, nil
		}
	}
	return nil, 0, err
}

// readCorrectedHeader is readSegmentHeader with the correction that the options permit.
func (l *Log) readCorrectedHeader(file io.ReaderAt, number uint64) (segmentHeader, error) {
	header, err := readSegmentHeader(file, number)
	if !l.mayCorrect(err) {
		return header, err
	}
	if buffer := make([]byte, segmentHeaderBytes); readExactly(file, buffer, 0) == nil {
		if bitIndex, found := findFlippedHeaderBit(buffer); found {
			return readSegmentHeader(correctedFile{file, bitIndex}, number)
		}
	}
	return header, err
}
