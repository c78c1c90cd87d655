package snapshot

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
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
