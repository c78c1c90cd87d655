package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func TestPagedReadKeepsItsBatchReadableOnEveryNode(t *testing.T) {
	const pageBatch, batchesPerPage = 5, 10
	h := newHarness(t)
	h.settleBatches(pageBatch, promptTimeout)
	readPage := func() {
		_, err := awaitRead(h, func(done func(ledgerrpc.Trader, error)) { h.client.Reader.ReadTrader(pageBatch, 1, done) })
		require.NoError(t, err)
	}
	for range 8 {
		readPage()
		h.settleBatches(batchesPerPage, promptTimeout)
	}
	for _, stopped := range []int{1, 2} {
		_, err := awaitRead(h, func(done func(ledgerclient.Catalog, error)) { h.client.Reader.ReadCatalog(pageBatch, done) })
		require.NoError(t, err, "a later page reads other shards")
		h.StopNode(node.Ledger(stopped))
		readPage()
	}
}

func TestRestartBeforeTheWriteOfASnapshotDoesNotSkipIt(t *testing.T) {
	// This node has the last turn to write its snapshots.
	const index = 2
	h := newHarness(t)
	h.settleBatches(41, promptTimeout)
	require.EqualValues(t, 20, h.nodes[index].collectDetails().VerifiedBatch)
	h.startLedger(index, h.disks[index])
	h.settleBatches(15, recoveryTimeout)
	require.EqualValues(t, 40, h.nodes[index].collectDetails().VerifiedBatch)
}
