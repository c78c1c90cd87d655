package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// newReconfiguredNetwork returns a network with these amendments, effective at 100 times their sequence:
//
//  1. ledger:3 takes every shard of ledger:0.
//  2. ledger:1 gets another address.
//  3. ledger:1 gets another key.
//  4. ledger:0 is revoked.
func newReconfiguredNetwork() *protocol.Network {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	hosts := slices.Repeat([][]int{{3, 1, 2}}, network.Parameters.ShardCount)
	protocoltest.Amend(network, 100, network.NewPlacementChange(hosts, []protocol.Member{protocoltest.NewLedgerMember(3)}, nil))
	moved := network.GetMember(internode.Ledger(1))
	moved.Address = "moved.example:7000"
	protocoltest.Amend(network, 200, network.ProposeMemberChange(internode.Ledger(1), moved))
	protocoltest.Amend(network, 300, network.ProposeMemberChange(internode.Ledger(1), protocoltest.NewLedgerMember(9)))
	protocoltest.Amend(network, 400, network.NewPlacementChange(hosts, nil, []int{0}))
	return network
}

func TestOnlyPlacementsAndLedgerKeysDefineConfigurations(t *testing.T) {
	network, successor := newReconfiguredNetwork(), internode.Ledger(1).WithGeneration(1)
	for batch, expectedNumber := range map[uint64]uint32{99: 0, 100: 1, 299: 1, 300: 3, 400: 4} {
		require.Equal(t, expectedNumber, network.ConfigurationAt(batch).Number)
		require.Same(t, network.ConfigurationAt(batch), network.GetConfiguration(expectedNumber))
	}
	require.Nil(t, network.GetConfiguration(2))
	require.Nil(t, network.GetConfiguration(5))
	require.Equal(t, []internode.ID{internode.Ledger(3), successor, internode.Ledger(2)}, network.LatestConfiguration().Replicas[0])
	require.Equal(t, successor, network.IdentifyKey(internode.Ledger(1), protocoltest.NewLedgerMember(9).Key))
	require.Equal(t, internode.Ledger(1), network.IdentifyKey(successor, network.Ledgers[1].Key))

	for number, expected := range map[uint32][]internode.ID{1: {}, 3: {internode.Ledger(1)}, 4: {internode.Ledger(0), internode.Ledger(1)}} {
		isKept := func(id internode.ID) bool { return !network.GetConfiguration(number).IsRetired(id) }
		require.Equal(t, expected, slices.DeleteFunc(network.ListKnownGenerations(), isKept), number)
	}
}

func TestSliceStatesItsVotersOrImpliesThem(t *testing.T) {
	network, empty := newReconfiguredNetwork(), protocol.AppendSliceHeader(nil)
	for name, voters := range map[string]protocol.Voters{"voters": {Current: 1, Next: 1}, "transition_voters": {Current: 0, Next: 300}} {
		slice := voters.AppendSections(protocol.AppendSection(slices.Clone(empty), protocol.SectionTrader, 7))
		fixture.CheckBytes(t, name, slice)
		require.Equal(t, voters, network.ReadVoters(1000, slice))
	}
	firstBatch := 300 - network.Parameters.MaxUnsettledBatches
	require.Equal(t, protocol.Voters{Current: 1, Next: 1}, network.ReadVoters(firstBatch-1, empty))
	require.Equal(t, protocol.Voters{Current: 1, Next: 3}, network.ReadVoters(firstBatch, empty))
	require.Equal(t, protocol.Voters{Current: 3, Next: 3}, network.ReadVoters(300, empty))
}

func TestRecoveryMakesTheConfigurationInForceTheOnlyVoters(t *testing.T) {
	network := newReconfiguredNetwork()
	protocoltest.Amend(network, 250, protocol.Recovery{LastBatch: 50}.Change())
	require.Equal(t, protocol.Voters{Current: 4, Next: 4}, network.GetImpliedVoters(51))
	hasQuorum := func(witnesses ...internode.ID) bool {
		return network.HasReadQuorum(0, 50, protocol.Voters{}, func(replica internode.ID) bool { return slices.Contains(witnesses, replica) })
	}
	require.False(t, hasQuorum(internode.Ledger(0), internode.Ledger(1), internode.Ledger(2)), "the voters of the last batch before the recovery")
	require.True(t, hasQuorum(internode.Ledger(2), internode.Ledger(3)))
}
