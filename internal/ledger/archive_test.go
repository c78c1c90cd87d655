package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestPlaceholdersAreNotArchivedBeforeACertifiedBatchFollowsThem(t *testing.T) {
	const resumeBatch = 201
	h := newHarness(t)
	h.settleBatches(50, promptTimeout)
	h.StopNode(node.Ledger(0))
	// Only node 0 installs this plan.
	network, header := protocoltest.NewNetwork(h.Genesis), h.Entries[49].Certificate.Header
	protocoltest.Amend(network, resumeBatch, protocol.Recovery{LastBatch: 50, ResultDigest: header.Digest(network), TimeMS: header.TimeMS}.Change())
	log, err := history.Open(h.disks[0].Root(), history.Options{FillRandom: h.GetEnvironment(node.Ledger(1)).FillRandom})
	require.NoError(t, err)
	for batch := log.LastBatch() + 1; batch < resumeBatch; batch++ {
		log.Append(ledgerrpc.FindPlaceholder(network, batch).SelectShards([]int{0, 2, 3}))
	}
	require.NoError(t, log.Sync())

	store := &memorystore.Store{}
	h.StartNode(node.Ledger(0), func(environment *nodetest.Environment) node.Core {
		policy := archive.Policy{Stores: []objectstore.Store{store}, IsSequential: true}
		return New(environment, Config{Genesis: h.Genesis, Network: network, FS: h.disks[0].Root(), Key: protocoltest.DeriveKey("ledger", 0), Archive: policy})
	})
	h.RunFor(recoveryTimeout)
	names, err := store.List("results/0000")
	require.NoError(t, err)
	require.Equal(t, []string{"000000000001.segment", "progress"}, names)
}
