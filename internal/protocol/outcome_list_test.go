package protocol_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func FuzzOutcomeList(f *testing.F) {
	list := &protocol.OutcomeList{Trader: 7, FirstBatch: 100, LastBatch: 125, Shards: []uint16{0, 1, 2, 3}, Nonces: []uint64{1 << 60, 5}}
	list.Sign(protocoltest.NewFixtureNetwork(), protocoltest.DeriveKey("ledger", 1))
	fixture.FuzzCanonicalFormat(f, "outcome_list", list, protocol.DecodeOutcomeList, (*protocol.OutcomeList).Encode)
}

func TestOutcomeListsMustCoverEveryShardWithCurrentLedgerKeys(t *testing.T) {
	const replacementBatch = 1000
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	successor := network.Ledgers[1]
	successor.Key, successor.Address = protocoltest.DeriveKey("successor", 1).PublicKey(), "127.0.0.1:1"
	protocoltest.Amend(network, replacementBatch, network.ProposeMemberChange(internode.Ledger(1), successor))
	first := protocol.OutcomeList{Trader: 7, FirstBatch: 100, LastBatch: 125, Shards: []uint16{0}, Nonces: []uint64{5}}
	first.Sign(network, protocoltest.DeriveKey("ledger", 0))
	verify := func(role string, keyBatch uint64, editBefore, editAfter func(*protocol.OutcomeList)) ([]uint64, uint64, error) {
		second := protocol.OutcomeList{Trader: 7, FirstBatch: 90, LastBatch: 110, Nonces: []uint64{6}}
		for shard := 1; shard < network.Parameters.ShardCount; shard++ {
			second.Shards = append(second.Shards, uint16(shard))
		}
		editBefore(&second)
		second.Sign(network, protocoltest.DeriveKey(role, 1))
		editAfter(&second)
		return protocol.VerifyOutcomeLists(network, keyBatch, 7, 100, [][]byte{first.Encode(), second.Encode()})
	}
	keep := func(*protocol.OutcomeList) {}
	nonces, lastBatch, err := verify("ledger", replacementBatch-1, keep, keep)
	require.NoError(t, err)
	require.Equal(t, []uint64{5, 6}, nonces)
	require.EqualValues(t, 110, lastBatch)
	_, _, err = verify("successor", replacementBatch, keep, keep)
	require.NoError(t, err)

	for _, role := range []string{"ledger", "gateway", "matcher"} {
		_, _, err = verify(role, replacementBatch, keep, keep)
		require.ErrorContains(t, err, "is no ledger node", role)
	}
	_, _, err = verify("ledger", 1, keep, func(list *protocol.OutcomeList) { list.Nonces = nil })
	require.ErrorContains(t, err, "is invalid")
	for expected, edit := range map[string]func(*protocol.OutcomeList){
		"covers shard 1":  func(list *protocol.OutcomeList) { list.Shards[0] = math.MaxUint16 },
		"is for trader 8": func(list *protocol.OutcomeList) { list.Trader = 8 },
		"batches 101 to":  func(list *protocol.OutcomeList) { list.FirstBatch = 101 },
		"90 to 99":        func(list *protocol.OutcomeList) { list.LastBatch = 99 },
	} {
		_, _, err = verify("ledger", 1, edit, keep)
		require.ErrorContains(t, err, expected)
	}
}
