package clientcore

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// replaceKeysTogether returns testNetwork with replacements of matcherCount keys, in batches 100, 200 and so on, that all have key_batch 0.
func replaceKeysTogether(matcherCount int) *protocol.Network {
	network := testNetwork.Clone()
	protocoltest.Amend(network, 1, protocol.SetParameters("rules_version", "3"))
	for matcher := range matcherCount {
		replacement := protocol.Member{Name: "new", Key: protocoltest.DeriveKey("replacement", matcher).PublicKey(), Address: "new.example:7000"}
		protocoltest.Amend(network, uint64(100*(matcher+1)), network.ProposeMemberChange(internode.Matcher(matcher), replacement))
	}
	return network
}

// cloneAmended signs change with the original keys of the first five matchers.
func cloneAmended(network *protocol.Network, effectiveBatch uint64, change protocol.Change) *protocol.Network {
	amended := network.Clone()
	protocoltest.Amend(amended, effectiveBatch, change)
	return amended
}

// dialWithFile returns a client whose network file has the BuildFile of network.
func dialWithFile(t *testing.T, network *protocol.Network, epoch uint32) *harness {
	published, err := protocol.NewNetwork(network.BuildFile())
	require.NoError(t, err)
	return dialHarness(t, Config{Network: published, Gateways: []int{0, 1}}, epoch)
}

func TestAmendmentOfKeysThatWereReplacedTogetherIsRefused(t *testing.T) {
	for replacedCount, expected := range map[int]error{2: nil, 3: protocol.ErrRetiredSigners, 5: protocol.ErrRetiredSigners} {
		network := replaceKeysTogether(replacedCount)
		amended := cloneAmended(network, 1_000_000, protocol.SetParameters("batch_interval_ms", "50"))
		require.ErrorIs(t, dialWithFile(t, network, 0).core.adoptLiveAmendments(amended.EncodeLiveAmendments(), nil), expected)
		require.NoError(t, dialWithFile(t, amended, 0).core.adoptLiveAmendments(amended.EncodeLiveAmendments(), nil), "a current file")
	}
}

func TestKeysThatAGatewayReportsAsReplacedRetireWithTheirBatch(t *testing.T) {
	network := replaceKeysTogether(5)
	amended := cloneAmended(network, 1_000_000, protocol.SetParameters("batch_interval_ms", "50"))
	for certifiedBatch, expected := range map[uint64]error{299: nil, 300: protocol.ErrRetiredSigners} {
		core := dialWithFile(t, testNetwork, 0).core
		require.NoError(t, core.adoptLiveAmendments(network.EncodeLiveAmendments(), nil))
		core.view.advanceCertified(certifiedBatch)
		require.ErrorIs(t, core.adoptLiveAmendments(amended.EncodeLiveAmendments(), nil), expected)
	}
}

func TestReplacedKeysCannotUndoTheirReplacementWithARecovery(t *testing.T) {
	forged := cloneAmended(replaceKeysTogether(0), 9000, protocol.Recovery{LastBatch: 20}.Change())
	h := dialWithFile(t, testNetwork, 0)
	require.NoError(t, h.core.adoptLiveAmendments(replaceKeysTogether(5).EncodeLiveAmendments(), nil))
	h.core.view.advanceCertified(600)
	require.ErrorIs(t, h.core.adoptLiveAmendments(forged.EncodeLiveAmendments(), h.newCertifiedProgress(9000).CutCertificate), protocol.ErrRetiredSigners)
}

func TestAbandonedPlanIsRefused(t *testing.T) {
	const resumeBatch = 451
	abandoned := cloneAmended(testNetwork, resumeBatch, protocol.Recovery{LastBatch: 20}.Change())
	for _, test := range []struct {
		cutBatch              uint64
		epoch                 uint32
		expectedRecoveryCount int
	}{{resumeBatch - 1, 0, 0}, {resumeBatch, 1, 0}, {resumeBatch, 1001, 1}} {
		h := dialWithFile(t, testNetwork, test.epoch)
		require.Error(t, h.core.adoptLiveAmendments(abandoned.EncodeLiveAmendments(), nil))
		h.deliverHello(abandoned, h.newCertifiedProgress(test.cutBatch))
		require.Len(t, h.core.Network().ListRecoveries(), test.expectedRecoveryCount, "%+v", test)
	}
}

func TestRecoveryFromAGatewayDropsNoAmendmentOfTheNetworkFile(t *testing.T) {
	moved := testNetwork.Gateways[0]
	moved.ClientAddress = "moved.example:7000"
	network := amendMember(internode.Gateway(0), moved, 500)
	h := dialWithFile(t, network, 0)
	h.deliverHello(cloneAmended(testNetwork, 451, protocol.Recovery{LastBatch: 20}.Change()), h.newCertifiedProgress(600))
	require.Equal(t, network.LiveAmendments(), h.core.Network().LiveAmendments())
	require.NoError(t, h.core.err)
}

// Under trader reveals, a cut of the network that abandoned the plan does not differ from one of a recovered network.
// Before rules 4 its nodes may be of release 0.4.0, which sends no history confirmations.
func TestAbandonedPlanIsRefusedAfterItsResumeBatch(t *testing.T) {
	h := dialWithFile(t, testNetwork, 0)
	h.deliverHello(cloneAmended(testNetwork, 451, protocol.Recovery{LastBatch: 20}.Change()), h.newCertifiedProgress(600))
	knownissue.ExpectFailure(t, 700, func(t testing.TB) { require.Empty(t, h.core.Network().ListRecoveries()) })
}

func TestClientStopsOnceTwoGatewaysNeedANewerNetworkFile(t *testing.T) {
	pending := replaceKeysTogether(3)
	for name, recovered := range map[string]*protocol.Network{
		"the recovery follows the replacements": cloneAmended(pending, 451, protocol.Recovery{LastBatch: 20}.Change()),
		"the recovery loses the replacements":   cloneAmended(replaceKeysTogether(0), 451, protocol.Recovery{LastBatch: 20}.Change()),
	} {
		h := dialWithFile(t, pending, 0)
		h.deliverHello(recovered, h.newCertifiedProgress(460))
		require.NoError(t, h.core.Err(), "one gateway cannot stop a client")
		h.deliverHello(recovered, h.newCertifiedProgress(460))
		require.ErrorContains(t, h.core.Err(), "connect again with a current network file", name)

		h = dialWithFile(t, pending, 0)
		h.deliverHello(recovered, h.newCertifiedProgress(460))
		h.deliverHello(pending, h.newCertifiedProgress(startBatch))
		h.HandleDisconnect(io.EOF)
		for h.dialed[len(h.dialed)-1] != 1 || h.isClosed {
			h.advanceTime(hedgeDelay)
		}
		h.deliverHello(recovered, h.newCertifiedProgress(460))
		require.NoError(t, h.core.Err(), "an accepted hello resets the count")
	}
}

// confirmHistory returns the confirmations of network by matchers, with their original keys or, if keyBatch is not 0, their replacements.
func confirmHistory(t *testing.T, network *protocol.Network, keyBatch uint64, matchers ...int) (encoded [][]byte) {
	for _, matcher := range matchers {
		key := protocoltest.DeriveKey("matcher", matcher)
		if keyBatch != 0 {
			key = protocoltest.DeriveKey("replacement", matcher)
		}
		confirmation, err := network.ConfirmHistory(key, keyBatch)
		require.NoError(t, err)
		encoded = append(encoded, confirmation.Append(nil))
	}
	return encoded
}

func TestRecoveryNeedsHistoryConfirmationsFromRules4(t *testing.T) {
	running := cloneAmended(testNetwork, 1, protocol.SetParameters("rules_version", "4"))
	planned := cloneAmended(running, 451, protocol.Recovery{LastBatch: 20}.Change())
	replanned := cloneAmended(running, 461, protocol.Recovery{LastBatch: 20}.Change())
	adoptPlan := func(confirmations [][]byte) int {
		h := dialWithFile(t, testNetwork, 0)
		_ = h.core.adoptLiveAmendments(planned.EncodeLiveAmendments(), h.newCertifiedProgress(600).CutCertificate, confirmations...) // The count shows a refusal.
		return len(h.core.Network().ListRecoveries())
	}
	require.Zero(t, adoptPlan(nil))
	require.Zero(t, adoptPlan(confirmHistory(t, running, 0, 0, 1, 2)), "the network runs without a recovery")
	require.Zero(t, adoptPlan(confirmHistory(t, replanned, 0, 0, 1, 2)), "the network runs with another plan")
	require.Zero(t, adoptPlan(confirmHistory(t, planned, 0, 0, 1, 1)), "two matchers")
	require.Equal(t, 1, adoptPlan(append(confirmHistory(t, replanned, 0, 3), confirmHistory(t, planned, 0, 0, 1, 2)...)))
}

func TestChangeThatAPlanCanAddNeedsHistoryConfirmations(t *testing.T) {
	running := cloneAmended(testNetwork, 1, protocol.SetParameters("rules_version", "4"))
	successor := protocoltest.NewLedgerMember(len(running.Ledgers))
	hosts := running.GenesisPlacement().Hosts
	hosts[0][0] = len(running.Ledgers)
	for _, change := range []protocol.Change{
		running.ProposeMemberChange(internode.Ledger(0), successor),
		running.NewPlacementChange(hosts, []protocol.Member{successor}, nil),
		{Kind: protocol.ChangeTraderKey, Arguments: map[string]string{"trader": "1", "key": successor.Key.String()}},
	} {
		changed, core := cloneAmended(running, 451, change), dialWithFile(t, testNetwork, 0).core
		require.NoError(t, core.adoptLiveAmendments(changed.EncodeLiveAmendments(), nil, confirmHistory(t, running, 0, 0, 1, 2)...))
		require.Len(t, core.Network().LiveAmendments(), 1, "the gateway may withhold the recovery of an abandoned plan")
		require.NoError(t, core.adoptLiveAmendments(changed.EncodeLiveAmendments(), nil, confirmHistory(t, changed, 0, 0, 1, 2)...))
		require.Len(t, core.Network().LiveAmendments(), 2)
	}
}

// signUnsubmittedAmendment returns a network in which two keys are replaced, and its clone with an amendment that those keys
// and a faulty matcher confirm, and that two correct operators have signed.
func signUnsubmittedAmendment(t *testing.T, rulesVersion string) (running, forged *protocol.Network) {
	running = cloneAmended(replaceKeysTogether(2), 300, protocol.SetParameters("rules_version", rulesVersion))
	moved := running.Gateways[0]
	moved.ClientAddress = "moved.example:7000"
	protocoltest.Amend(running, 400, running.ProposeMemberChange(internode.Gateway(0), moved))
	amendments := cloneAmended(running, 1_000_000, protocol.SetParameters("batch_interval_ms", "50")).LiveAmendments()
	unsubmitted := amendments[len(amendments)-1]
	unsubmitted.Confirmations, forged = unsubmitted.Confirmations[:3], running.Clone()
	require.NoError(t, forged.Adopt(&unsubmitted))
	return running, forged
}

func TestAmendmentThatReplacedKeysConfirmNeedsHistoryConfirmations(t *testing.T) {
	running, forged := signUnsubmittedAmendment(t, "4")
	core := dialWithFile(t, running, 0).core
	adoptAmendment := func(confirmations [][]byte) []protocol.LiveAmendment {
		require.NoError(t, core.adoptLiveAmendments(forged.EncodeLiveAmendments(), nil, confirmations...))
		return core.Network().LiveAmendments()
	}
	require.Equal(t, running.LiveAmendments(), adoptAmendment(nil))
	require.Equal(t, running.LiveAmendments(), adoptAmendment(confirmHistory(t, forged, 0, 0, 1, 2)), "one current key")
	require.Equal(t, forged.LiveAmendments(), adoptAmendment(append(confirmHistory(t, forged, 500, 0, 1), confirmHistory(t, forged, 0, 2)...)))
}

// A gateway of release 0.4.0 sends no history confirmations, and can serve until rules 4 take effect.
func TestHelloWithAnUnconfirmedAmendmentIsAccepted(t *testing.T) {
	published := replaceKeysTogether(2)
	proven := cloneAmended(published, 900_000, protocol.SetParameters("batch_interval_ms", "50"))
	amendments := cloneAmended(proven, 1_000_000, protocol.SetParameters("rules_version", "4")).LiveAmendments()
	unproven, running := amendments[len(amendments)-1], proven.Clone()
	unproven.Confirmations = unproven.Confirmations[:3]
	require.NoError(t, running.Adopt(&unproven))
	protocoltest.Amend(running, 1_100_000, protocol.SetParameters("batch_interval_ms", "60"))
	h := dialWithFile(t, published, 0)
	h.deliverHello(running, h.newCertifiedProgress(50))
	require.True(t, h.core.failover.primary.canSend())
	require.Equal(t, proven.LiveAmendments(), h.core.Network().LiveAmendments())
}

// Nodes of release 0.4.0 send the same bytes for such an amendment that they have finalized.
func TestAmendmentThatReplacedKeysConfirmIsRefusedBeforeRules4(t *testing.T) {
	running, forged := signUnsubmittedAmendment(t, "3")
	err := dialWithFile(t, running, 0).core.adoptLiveAmendments(forged.EncodeLiveAmendments(), nil)
	knownissue.ExpectFailure(t, 314, func(t testing.TB) { require.Error(t, err) })
}
