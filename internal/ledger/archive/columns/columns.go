// Package columns compresses consecutive slices of one shard without loss.
//
// Each field of the frequent record kinds goes to a column of its own, as the difference from a value that
// earlier records predict, and each column is one compressed frame. Other records are stored as they are.
// The predictions are part of the stored format. A wrong one costs only space.
package columns

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

type column uint8

const (
	columnStructure column = iota
	columnSectionID
	columnRecordKind
	columnRaw
	columnRandom
	columnMarketSummary
	columnLevelCount
	columnLevelMatch
	columnLevelPrice
	columnLevelQuantity
	columnCurvePrice
	columnCurveQuantity
	columnNonceShift
	columnNonceLow
	columnNonceHigh
	columnOutcome
	columnOrderID
	columnOrderAccount
	columnOrderInstrument
	columnOrderFlags
	columnOrderPrice
	columnOneBatchQuantity
	columnRestingQuantity
	columnClosureReason
	columnClosureID
	columnExpiryID
	columnFillID
	columnFillPrice
	columnFillQuantity
	columnFillFee
	columnFillMatch
	columnClosureRemaining
	columnPostingAccount
	columnPostingAsset
	columnPostingDelta
	columnPostingBalance
	columnCount
)

const (
	// listEnd follows the last section of a slice and the last record of a section.
	listEnd = 0
	// rawKindFlag marks the kind of a record whose payload is stored as it is.
	rawKindFlag = 0x80
	// maxPreallocatedBytes bounds the memory that a block's stated length reserves.
	maxPreallocatedBytes = 16 << 20
)

var errTruncatedColumn = fmt.Errorf("%w: a column ends early", storage.ErrCorrupt)

// coder appends values to its columns, or if isDecoding reads them, so that one model serves both directions.
type coder struct {
	isDecoding bool
	columns    [columnCount][]byte
	// offsets holds the length of each column that has been read.
	offsets [columnCount]int
	err     error
}

func (c *coder) writeValue(index column, value uint64) {
	if data := &c.columns[index]; value < 0x80 {
		*data = append(*data, byte(value))
	} else {
		*data = binary.AppendUvarint(*data, value)
	}
}

// readValue returns 0 at the end of the column.
func (c *coder) readValue(index column) (value uint64) {
	data := c.columns[index]
	for offset, shift := c.offsets[index], 0; offset < len(data); offset, shift = offset+1, shift+7 {
		if value |= uint64(data[offset]&0x7F) << (shift & 63); data[offset] < 0x80 {
			c.offsets[index] = offset + 1
			return value
		}
	}
	c.err = errTruncatedColumn
	return 0
}

// codeValue writes or reads value.
func (c *coder) codeValue(index column, value *uint64) {
	if c.isDecoding {
		*value = c.readValue(index)
	} else {
		c.writeValue(index, *value)
	}
}

// codeDifference codes value relative to predicted.
func (c *coder) codeDifference(index column, value *uint64, predicted uint64) {
	if c.isDecoding {
		*value = predicted + decodeZigzag(c.readValue(index))
	} else {
		c.writeValue(index, encodeZigzag(*value-predicted))
	}
}

// codeFlag returns isSet, or the flag that it reads.
func (c *coder) codeFlag(index column, isSet bool) bool {
	var value uint64
	if isSet {
		value = 1
	}
	c.codeValue(index, &value)
	return value != 0
}

func encodeZigzag(value uint64) uint64 { return value<<1 ^ uint64(int64(value)>>63) }

func decodeZigzag(value uint64) uint64 { return value>>1 ^ -(value & 1) }

func (c *coder) writeRaw(index column, data ...byte) {
	c.columns[index] = append(c.columns[index], data...)
}

func (c *coder) readRaw(index column, length uint64) (data []byte) {
	if data = c.columns[index][c.offsets[index]:]; length > uint64(len(data)) {
		c.err = errTruncatedColumn
		return nil
	}
	c.offsets[index] += int(length)
	return data[:length]
}

func (c *coder) writeBytes(index column, data []byte) {
	c.writeValue(index, uint64(len(data)))
	c.writeRaw(index, data...)
}

func (c *coder) readBytes(index column) []byte { return c.readRaw(index, c.readValue(index)) }

// Append appends the compressed form of well-formed slices.
func Append(buffer []byte, slices [][]byte) ([]byte, error) {
	byteCount := 0
	for _, slice := range slices {
		byteCount += len(slice)
	}
	e := encoder{model: acquireModel(false)}
	defer idleModels.Put(e.model)
	e.resetPredictions(uint64(byteCount))
	e.writeValue(columnStructure, uint64(byteCount))
	for _, slice := range slices {
		if err := e.writeSlice(slice); err != nil {
			return nil, err
		}
	}
	for _, content := range e.columns {
		buffer = objectstore.AppendFrame(buffer, content)
	}
	return buffer, nil
}

// Decode returns the sliceCount slices that Append wrote.
func Decode(frames []byte, sliceCount int) (slices [][]byte, err error) {
	d := decoder{model: acquireModel(true)}
	defer idleModels.Put(d.model)
	for index, buffer := range d.columns {
		if d.columns[index], err = objectstore.ReadFrame(&frames, buffer); err != nil {
			return nil, err
		}
	}
	byteCount := d.readValue(columnStructure)
	d.resetPredictions(byteCount)
	d.output = make([]byte, 0, min(byteCount, maxPreallocatedBytes))
	for range sliceCount {
		slices = append(slices, d.readSlice())
	}
	return slices, errors.Join(d.err, protocol.CheckRange("decoded length", uint64(len(d.output)), byteCount, byteCount))
}

// countTableBits sizes the tables of a model for slices of byteCount bytes.
func countTableBits(byteCount uint64) int { return min(max(bits.Len64(byteCount/32), 1), 16) }
