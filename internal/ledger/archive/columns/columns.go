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

// coder appends values to its columns, or if isDecoding removes them, so that one model serves both directions.
type coder struct {
	isDecoding bool
	columns    [columnCount][]byte
	err        error
}

// codeValue writes or reads value. After an error it reads 0.
func (c *coder) codeValue(index column, value *uint64) {
	data := c.columns[index]
	switch {
	case !c.isDecoding:
		c.columns[index] = binary.AppendUvarint(data, *value)
	case len(data) > 0 && data[0] < 0x80:
		*value, c.columns[index] = uint64(data[0]), data[1:]
	default:
		var length int
		if *value, length = binary.Uvarint(data); length <= 0 {
			c.err = errTruncatedColumn
			return
		}
		c.columns[index] = data[length:]
	}
}

// codeDifference codes value relative to predicted.
func (c *coder) codeDifference(index column, value *uint64, predicted uint64) {
	difference := encodeZigzag(*value - predicted)
	c.codeValue(index, &difference)
	*value = predicted + decodeZigzag(difference)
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

func (c *coder) writeValue(index column, value uint64) { c.codeValue(index, &value) }

func (c *coder) readValue(index column) (value uint64) {
	c.codeValue(index, &value)
	return value
}

func (c *coder) writeRaw(index column, data ...byte) {
	c.columns[index] = append(c.columns[index], data...)
}

func (c *coder) readRaw(index column, length uint64) (data []byte) {
	if length > uint64(len(c.columns[index])) {
		c.err = errTruncatedColumn
		return nil
	}
	data, c.columns[index] = c.columns[index][:length], c.columns[index][length:]
	return data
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
	e := encoder{model: newModel(coder{}, uint64(byteCount))}
	for index := range e.columns {
		e.columns[index] = make([]byte, 0, byteCount/int(columnCount))
	}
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
	source := coder{isDecoding: true}
	for index := range source.columns {
		if source.columns[index], err = objectstore.ReadFrame(&frames, nil); err != nil {
			return nil, err
		}
	}
	byteCount := source.readValue(columnStructure)
	d := decoder{model: newModel(source, byteCount), output: make([]byte, 0, min(byteCount, maxPreallocatedBytes))}
	for range sliceCount {
		slices = append(slices, d.readSlice())
	}
	return slices, errors.Join(d.err, protocol.CheckRange("decoded length", uint64(len(d.output)), byteCount, byteCount))
}

// countTableBits sizes the tables of a model for slices of byteCount bytes.
func countTableBits(byteCount uint64) int { return min(max(bits.Len64(byteCount/32), 1), 16) }
