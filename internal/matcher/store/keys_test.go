package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
)

func TestKeyRecordFormatAndChecksum(t *testing.T) {
	keys := &BatchKeys{Batch: 9, Cut: protocol.Hash{1}, Keys: bytes.Repeat([]byte{2}, 16)}
	record := append(keys.encodePrefix(), keys.Keys...)
	fixture.CheckBytes(t, "key_record", record)
	require.True(t, isValidKeyRecord(record))
	for i := range record {
		record[i] ^= 1
		require.False(t, isValidKeyRecord(record), "byte %d", i)
		record[i] ^= 1
	}
}
