package state

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestAdministrationGivesTheRootsOfTheExchange(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	generator, state := ledgertest.NewGenerator(t, genesis, 1), New(Config{Genesis: genesis, Shards: allShards})
	protocoltest.Amend(generator.Network, 50, protocol.ReplaceTraderKey("0", genesis.Traders[0].Key.String()))
	source := protocoltest.OperationSource{Random: rand.New(rand.NewPCG(1, 1))}
	for batch := range int64(100) {
		operations := map[protocol.TraderID][]protocol.Operation{}
		for trader := range protocol.TraderID(4) {
			operations[trader] = source.DrawAdministration(200 * batch)
		}
		applyAndCheckRoots(t, generator, state, operations)
	}
	require.NotNil(t, state.traders[genesis.Administrator].Roles)
}

func TestAccountControlsGiveTheRootsOfTheExchange(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	generator, state := ledgertest.NewGenerator(t, genesis, 1), New(Config{Genesis: genesis, Shards: allShards})
	applyAndCheckRoots(t, generator, state, map[protocol.TraderID][]protocol.Operation{0: protocoltest.ListRestrictedAsset()})
	source := protocoltest.OperationSource{Random: rand.New(rand.NewPCG(1, 2))}
	for batch := range int64(100) {
		operations := map[protocol.TraderID][]protocol.Operation{}
		for index := range protocol.TraderID(24) {
			operations[index%4] = append(operations[index%4], source.DrawAccountControl(index%4, 200*batch))
		}
		applyAndCheckRoots(t, generator, state, operations)
	}
	require.NotNil(t, state.traders[1].Controls)
}
