package snapshot

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/patch"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

func TestFileAndMessageFixtures(t *testing.T) {
	files := Files{Directory: memoryfs.New().Root(), Network: protocoltest.NewFixtureNetwork()}
	certified := Certified{
		state.Snapshot{Shards: []int{1, 3}, Data: []byte{1, 7, 9}},
		&shardstate.Certificate{Header: shardstate.Header{Batch: 7}, Signatures: protocol.Signatures{{Signer: 2}}, ShardRoots: []protocol.Hash{{4}}},
	}
	require.NoError(t, errors.Join(files.Write(certified.Snapshot), files.writeCertificate(certified.Certificate)))
	content, err := storage.ReadFile(files.Directory, "000000000007.snapshot")
	require.NoError(t, err)
	fixture.CheckBytes(t, "file", content)
	stored, err := files.ReadCertified(7)
	require.NoError(t, err)
	message := bytes.Join(stored.encodeParts(), nil)
	fixture.CheckBytes(t, "message", message)
	decoded, err := DecodeCertified(message)
	require.NoError(t, err)
	require.Equal(t, certified, decoded)
}

func TestNoChangedByteOfASnapshotPassesVerification(t *testing.T) {
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 2)
	current := state.New(state.Config{Genesis: generator.Genesis, Shards: []int{0, 1}})
	for range 40 {
		require.NoError(t, current.Apply(generator.GenerateBatch()))
	}
	certified := Certified{current.TakeSnapshot(nil), generator.CertifyState()}
	require.NoError(t, certified.Verify(generator.Network))
	for offset := range certified.Data {
		certified.Data[offset] ^= 1
		require.Error(t, certified.Verify(generator.Network), "offset %d", offset)
		certified.Data[offset] ^= 1
	}
}

func TestTwoSettledAndTwoUncertifiedSnapshotsAreKept(t *testing.T) {
	files := []fileInfo{{10, true}, {20, true}, {30, false}, {40, true}, {50, true}, {60, false}, {70, false}}
	require.Equal(t, []fileInfo{{30, false}, {10, true}}, listObsolete(files, 45))
}

func TestPatchedFileFixture(t *testing.T) {
	files := Files{Directory: memoryfs.New().Root(), Network: protocoltest.NewFixtureNetwork()}
	var base patch.Base
	content := base.Reset(func(write func(int, []byte)) { write(0, []byte("\x01\x07 the same rows")) })
	stored := fixture.ReadBytes(t, "patched_file", func() []byte {
		header := append(appendShards(append(files.Network.ID[:], patchedFileVersion), []int{1, 3}), 7)
		return append(header, base.Encode(nil, func(write func(int, []byte)) { write(0, []byte("\x01\x09 the same rows")) })...)
	})
	require.NoError(t, errors.Join(storage.WriteFile(files.Directory, "000000000007.base", content), storage.WriteFile(files.Directory, "000000000009.snapshot", stored)))
	snapshot, err := files.read("000000000009.snapshot", nil)
	require.NoError(t, err)
	require.Equal(t, state.Snapshot{Shards: []int{1, 3}, Data: []byte("\x01\x09 the same rows")}, snapshot)
}

func TestLargeSnapshotsCostWhatChangedAndSurviveOneDamagedFile(t *testing.T) {
	const snapshotCount = 30
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches, genesis.Traders[protocoltest.TraderCount-1].AccountCount = 2, 30_000
	genesis.Allocations[0].AccountCount = 30_000
	generator, config := ledgertest.NewGenerator(t, genesis, 2), state.Config{Genesis: genesis, Shards: []int{0, 1, 2, 3}}
	disk, current := memoryfs.New(), state.New(config)
	writer, expected := &patchWriter{files: Files{disk.Root(), generator.Network}}, map[uint64][]byte{}
	for index := range snapshotCount {
		require.NoError(t, errors.Join(current.Apply(generator.GenerateBatch()), current.Apply(generator.GenerateBatch())))
		if index == snapshotCount/2 {
			writer = &patchWriter{files: writer.files}
		}
		snapshot, usedBytes := current.TakeSnapshot(nil), disk.UsedBytes()
		require.NoError(t, writer.writeSnapshot(current.Encode()))
		expected[snapshot.Batch()] = snapshot.Data
		require.Equal(t, index%(snapshotCount/2) >= seriesCount, disk.UsedBytes()-usedBytes < len(snapshot.Data)/20, "snapshot %d", index)
		stored, err := writer.files.list()
		require.NoError(t, errors.Join(err, writer.files.remove(stored[:max(0, len(stored)-3)])))
		for _, file := range stored[max(0, len(stored)-3):] {
			read, err := writer.files.read(formatName(file.batch, snapshotSuffix), nil)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected[file.batch], read.Data))
		}
	}
	names, err := disk.Root().List()
	require.NoError(t, err)
	require.Len(t, listBatches(names, baseSuffix), seriesCount)
	for _, name := range names {
		files := Files{disk.Clone().Root(), generator.Network}
		require.NoError(t, files.Directory.Remove(name))
		restored, err := files.Restore(config, current.Batch(), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.GreaterOrEqual(t, restored.Batch(), current.Batch()-2, name)
		require.True(t, bytes.Equal(expected[restored.Batch()], restored.TakeSnapshot(nil).Data))
	}
}

func TestRestoreSkipsAFileThatHoldsAnExitError(t *testing.T) {
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 2)
	config := state.Config{Genesis: generator.Genesis, Shards: []int{0, 1}}
	current := state.New(config)
	require.NoError(t, current.Apply(generator.GenerateBatch()))
	for _, suffix := range []string{snapshotSuffix, baseSuffix} {
		files := Files{memoryfs.New().Root(), generator.Network}
		require.NoError(t, files.Write(current.TakeSnapshot(nil)))
		header := append(appendShards(append(files.Network.ID[:], patchedFileVersion), config.Shards), 2)
		require.NoError(t, storage.WriteFile(files.Directory, formatName(2, snapshotSuffix), header))
		require.NoError(t, storage.WriteFile(files.Directory, formatName(2, suffix), []byte("batch 217 needs rules 4, which this release lacks")))
		restored, err := files.Restore(config, 200, slog.New(slog.DiscardHandler))
		require.NoError(t, err, suffix)
		require.EqualValues(t, 1, restored.Batch())
	}
}
