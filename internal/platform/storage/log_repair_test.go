package storage_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

const shortRecordCount = 8

// forEachDamagedByte applies mask to each byte in turn of a log of three segments,
// whose records hold their index.
func forEachDamagedByte(t *testing.T, mask byte, check func(disk *memoryfs.Disk)) {
	intact, options := memoryfs.New(), newOptions(0)
	options.SegmentBytes = 100
	log, err := storage.OpenLog(intact.Root(), options, nil)
	require.NoError(t, err)
	for index := range byte(shortRecordCount) {
		log.Append([]byte{index, 1, 2})
		require.NoError(t, log.Sync())
	}
	names, err := intact.Root().List()
	require.NoError(t, err)
	require.Len(t, names, 3)
	for _, name := range names {
		for offset, value := range readRaw(t, intact, name) {
			disk := intact.Clone()
			file, err := disk.Root().Open(name)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{value ^ mask}, int64(offset))
			require.NoError(t, err)
			check(disk)
		}
	}
}

func TestEveryFlippedBitIsCorrected(t *testing.T) {
	options := newOptions(1)
	options.AcceptCorrection = func([]byte) bool { return true }
	for bit := range 8 {
		forEachDamagedByte(t, 1<<bit, func(disk *memoryfs.Disk) {
			var positions []storage.Position
			log, err := storage.OpenLog(disk.Root(), options, func(position storage.Position, record []byte) error {
				require.Equal(t, []byte{byte(len(positions)), 1, 2}, record)
				positions = append(positions, position)
				return nil
			})
			require.NoError(t, err)
			require.NoError(t, log.Corruption())
			require.Len(t, positions, shortRecordCount)
			for index, position := range positions {
				record, err := log.Read(position)
				require.NoError(t, err)
				require.Equal(t, []byte{byte(index), 1, 2}, record)
			}
		})
	}
}

func TestCorrectionOfALargeRecordNeedsItsOwnersConsent(t *testing.T) {
	disk, options, isAccepted := memoryfs.New(), newOptions(0), false
	options.AcceptCorrection = func([]byte) bool { return isAccepted }
	log, _, _ := openLog(t, disk.Root(), options)
	expected := bytes.Repeat([]byte("0123456789"), 100_000)
	position := log.Append(expected)
	require.NoError(t, log.Sync())
	disk.FlipBit(rand.New(rand.NewPCG(1, 0)))
	_, err := log.Read(position)
	require.ErrorIs(t, err, storage.ErrCorrupt)

	isAccepted = true
	record, err := log.Read(position)
	require.NoError(t, err)
	require.Equal(t, expected, record)
}

func TestGapIsReportedAtTheIndexOfEachLostRecord(t *testing.T) {
	forEachDamagedByte(t, 0xff, func(disk *memoryfs.Disk) {
		// The second start must see the gap too, in case the first one crashes.
		for range 2 {
			var gapIndexes []byte
			options, nextIndex := newOptions(1), byte(0)
			options.OnGap = func() { gapIndexes = append(gapIndexes, nextIndex) }
			_, err := storage.OpenLog(disk.Root(), options, func(_ storage.Position, record []byte) error {
				require.True(t, record[0] == nextIndex || record[0] == nextIndex+1 && slices.Contains(gapIndexes, nextIndex))
				nextIndex = record[0] + 1
				return nil
			})
			require.NoError(t, err)
			require.GreaterOrEqual(t, int(nextIndex), shortRecordCount-1)
		}
	})
}
