package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestEntriesAreJoinedFromSeveralPeersAndTakenInOrder(t *testing.T) {
	generator, shards := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 1), []int{1, 3}
	_, environment := ledgertest.NewEnvironment(t)
	assembler := New(environment, generator.Network, peers.NewSet(environment, generator.Network, node.Ledger(0)), shards, 0)
	first, second := generator.GenerateBatch(), generator.GenerateBatch()
	requireNext := func(expected *ledgerrpc.Entry) {
		actual, _ := assembler.TakeNext()
		require.Equal(t, expected, actual)
	}
	unsigned := first.SelectShards([]int{0, 1})
	unsigned.Certificate.Signatures = nil
	require.NoError(t, assembler.HandleEntry(node.Matcher(0), unsigned))
	require.NoError(t, assembler.HandleEntry(node.Matcher(1), second))
	require.NoError(t, assembler.HandleEntry(node.Matcher(2), first.SelectShards(nil)))
	requireNext(nil)
	require.NoError(t, assembler.HandleEntry(node.Ledger(1), first.SelectShards([]int{3})))
	requireNext(first.SelectShards(shards))
	requireNext(second.SelectShards(shards))
	requireNext(nil)

	var fetched *ledgerrpc.Entry
	require.False(t, assembler.FetchOld(3, nil))
	require.True(t, assembler.FetchOld(1, func(entry *ledgerrpc.Entry) { fetched = entry }))
	require.NoError(t, assembler.HandleEntry(node.Ledger(1), first.SelectShards([]int{3})))
	require.Nil(t, fetched)
	assembler.SetShards([]int{3})
	require.Equal(t, first.SelectShards([]int{3}), fetched)
}
