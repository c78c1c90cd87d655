package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func TestRecordOfSeveralBlocksIsRecoveredWholeOrNotAtAll(t *testing.T) {
	disk, options := memoryfs.New(), newOptions(1)
	options.BlockBytes, options.SkipDamage = 4, true
	log, _, _ := openLog(t, disk.Root(), options)
	records := []string{"0123456789", "abcd", "ABCDEFGH"}
	offsets := []int64{log.End().Offset}
	for _, record := range records {
		position := log.Append([]byte(record[:3]), nil, []byte(record[3:]))
		require.NoError(t, log.Sync())
		actual, err := log.Read(position)
		require.NoError(t, err)
		require.Equal(t, record, string(actual))
		offsets = append(offsets, log.End().Offset)
	}
	file, err := disk.Root().Open(firstSegmentName)
	require.NoError(t, err)
	segment := make([]byte, log.End().Offset)
	_, err = file.ReadAt(segment, 0)
	require.NoError(t, err)
	fixture.CheckBytes(t, "split_records", segment)

	for index := range records {
		for offset := offsets[index]; offset < offsets[index+1]; offset++ {
			damaged := disk.Clone().Root()
			file, err := damaged.Open(firstSegmentName)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{segment[offset] ^ 0x80}, offset)
			require.NoError(t, err)
			var actual []string
			_, err = storage.OpenLog(damaged, options, func(_ storage.Position, record []byte) error {
				actual = append(actual, string(record))
				return nil
			})
			require.NoError(t, err)
			require.Equal(t, append(records[:index:index], records[index+1:]...), actual, "damage at offset %d", offset)
		}
	}
}
