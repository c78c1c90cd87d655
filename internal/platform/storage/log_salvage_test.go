package storage_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func TestSkipDamageLosesAtMostOneRecordForAnyDamagedByte(t *testing.T) {
	random, intact := rand.NewChaCha8([32]byte{}), memoryfs.New()
	options := storage.LogOptions{SegmentBytes: 100, SkipDamage: true, FillRandom: func(salt []byte) { _, _ = random.Read(salt) }}
	openRecords := func(disk *memoryfs.Disk) (*storage.Log, map[storage.Position]byte) {
		records := map[storage.Position]byte{}
		log, err := storage.OpenLog(disk.Root(), options, func(position storage.Position, record []byte) error {
			records[position] = record[0]
			return nil
		})
		require.NoError(t, err)
		return log, records
	}
	log, expected := openRecords(intact)
	for value := range byte(8) {
		expected[log.Append([]byte{value})] = value
		require.NoError(t, log.Sync())
	}
	names, err := intact.Root().List()
	require.NoError(t, err)
	require.Len(t, names, 3)
	for _, name := range names {
		for offset := int64(0); ; offset++ {
			disk := intact.Clone()
			file, err := disk.Root().Open(name)
			require.NoError(t, err)
			var value [1]byte
			if count, _ := file.ReadAt(value[:], offset); count == 0 {
				break
			}
			_, err = file.WriteAt([]byte{^value[0]}, offset)
			require.NoError(t, err)

			log, recovered := openRecords(disk)
			require.GreaterOrEqual(t, len(recovered), len(expected)-1, "offset %d of %s", offset, name)
			for position := range recovered {
				record, err := log.Read(position)
				require.NoError(t, err)
				require.Equal(t, []byte{expected[position]}, record)
			}
			recovered[log.Append([]byte{99})] = 99
			require.NoError(t, log.Sync())
			_, reopened := openRecords(disk)
			require.Equal(t, recovered, reopened)
		}
	}
}
