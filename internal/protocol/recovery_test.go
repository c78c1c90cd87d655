package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var exampleRecovery = protocol.Recovery{LastBatch: 70, ResumeBatch: 451, ResultDigest: protocol.Hash{7}, TimeMS: 1_900_000_000_000}

func TestRecoveryVoidsTheSkippedResults(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	lost := protocol.ResultCertificate{Header: protocol.ResultHeader{Batch: 71, Previous: exampleRecovery.ResultDigest, InputDigest: protocol.Hash{1}}}
	for signer := range network.Quorum() {
		require.NoError(t, lost.Signatures.Sign(network, protocoltest.DeriveKey("matcher", signer), 71, lost.Header.Digest(network)))
	}
	placeholder, _, _ := exampleRecovery.BuildPlaceholder(network, 71)
	require.NoError(t, lost.Verify(network))
	require.Error(t, placeholder.Verify(network))

	protocoltest.Amend(network, exampleRecovery.ResumeBatch, exampleRecovery.Change())
	fixture.CheckText(t, "recovery_amendment.json", string(network.EncodeLiveAmendments()[0])+"\n")
	fixture.CheckBytes(t, "placeholder_certificate", placeholder.Append(nil))
	require.ErrorContains(t, lost.Verify(network), "void")
	require.NotEqual(t, exampleRecovery.ResultDigest, lost.Header.Digest(network))
	require.Equal(t, exampleRecovery.ResultDigest, placeholder.Header.Digest(network))
	for batch, isSkipped := range map[uint64]bool{70: false, 71: true, 449: true, 450: true, 451: false} {
		placeholder.Header.Batch = batch
		require.Equal(t, isSkipped, placeholder.Verify(network) == nil, batch)
		require.Equal(t, isSkipped && batch != 450, network.CheckNotLost(batch) != nil, batch)
	}
}

func TestNoBlockCarriesARecovery(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	amendment := protocoltest.SignLiveAmendment(network, exampleRecovery.ResumeBatch, exampleRecovery.Change())
	err := amendment.Validate(network, nil, 80)
	require.ErrorContains(t, err, "stopped network")
	require.NotErrorIs(t, err, protocol.ErrUnsupported)
}

func TestRecoveryAdvancesAPendingAmendment(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	protocoltest.Amend(network, 9000, protocol.SetParameters("reveal_mode", "escrow"))
	protocoltest.Amend(network, exampleRecovery.ResumeBatch, exampleRecovery.Change())
	require.Equal(t, protocol.RevealTrader, network.RevealModeAt(450))
	protocoltest.Amend(network, 9500, protocol.SetParameters("max_open_orders_per_trader", "1000"))
	for index, expectedBatch := range []uint64{451, 451, 9500} {
		require.Equal(t, expectedBatch, network.GetFirstBatchInForce(&network.LiveAmendments()[index]))
	}
	for _, batch := range []uint64{451, 9000} {
		epoch, setupBatch := network.EscrowSetupAt(batch)
		require.Equal(t, []uint64{1001, 451}, []uint64{uint64(epoch), setupBatch})
	}
}

func TestLaterRecoveryCanSkipAnEarlierOne(t *testing.T) {
	network, later := protocoltest.NewFixtureNetwork(), protocol.Recovery{LastBatch: 60, ResumeBatch: 901}
	protocoltest.Amend(network, exampleRecovery.ResumeBatch, exampleRecovery.Change())
	protocoltest.Amend(network, later.ResumeBatch, later.Change())
	require.Equal(t, &later, network.FindRecovery(71))
	require.Error(t, network.CheckNotLost(450))
}

func TestRecoveryAdvancesAPendingMove(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	hosts := network.GenesisPlacement().Hosts
	hosts[0][0] = len(network.Ledgers)
	protocoltest.Amend(network, 9000, network.NewPlacementChange(hosts, []protocol.Member{protocoltest.NewLedgerMember(len(network.Ledgers))}, nil))
	earlier := network.Clone()
	protocoltest.Amend(network, exampleRecovery.ResumeBatch, exampleRecovery.Change())
	require.Len(t, network.ListPlacements(), 2)
	require.Equal(t, exampleRecovery.ResumeBatch, network.LatestPlacement().FirstBatch)
	require.EqualValues(t, 9000, earlier.LatestPlacement().FirstBatch)
}
