package daemon

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const testEffectiveBatch = 1000

// scriptedCore reports the status that a test sets.
type scriptedCore struct{ status node.Status }

func (*scriptedCore) Start()                              {}
func (*scriptedCore) HandleMessage(node.ID, node.Message) {}
func (*scriptedCore) HandleConnection(node.ID, bool)      {}
func (c *scriptedCore) Status() node.Status               { return c.status }

type testMembership struct {
	*membership
	core scriptedCore
	now  time.Duration
}

func startMembership(network *protocol.Network, id node.ID, key protocol.PublicKey) *testMembership {
	m := &testMembership{}
	m.membership = &membership{Core: &m.core, network: network, id: id, key: key, getTime: func() time.Duration { return m.now }}
	m.Start()
	return m
}

// observeBatch lets the core report batch as ready, for long enough that every delay of a retirement ends.
func (m *testMembership) observeBatch(batch uint64, details any) (err error) {
	m.core.status = node.Status{Ready: true, Batch: batch, Details: details}
	for range 2 * retirementDelay / statusInterval {
		m.now += statusInterval
		err = m.observeStatus(m.Status())
	}
	return err
}

func (m *testMembership) announceShards(batch uint64, shards []int, ledgers ...int) {
	for _, index := range ledgers {
		m.HandleConnection(node.Ledger(index), true)
		m.HandleMessage(node.Ledger(index), ledgerrpc.Progress{DurableBatch: batch, IsReassigned: true, Shards: shards}.Message())
	}
}

func newAmendableNetwork() *protocol.Network {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion, genesis.Ledgers = protocol.Rules3, genesis.Ledgers[:3]
	return protocoltest.NewNetwork(genesis)
}

// replaceKey returns a network in which id has a new key from testEffectiveBatch.
func replaceKey(id node.ID) (network *protocol.Network, previous, next protocol.Member) {
	network = newAmendableNetwork()
	previous = network.GetMember(id)
	replacement := protocol.Member{Name: "new", Key: protocoltest.DeriveKey("replacement", 0).PublicKey(), Address: "new.example:7000"}
	protocoltest.Amend(network, testEffectiveBatch, network.ProposeMemberChange(id, replacement))
	return network, previous, network.GetMember(id)
}

// replaceLedgers returns a network whose shards move to the ledger nodes 3 to 5, and which revokes the others at testEffectiveBatch.
func replaceLedgers() (network *protocol.Network, shards []int) {
	network = newAmendableNetwork()
	added := []protocol.Member{protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4), protocoltest.NewLedgerMember(5)}
	hosts := slices.Repeat([][]int{{3, 4, 5}}, network.Parameters.ShardCount)
	move := network.NewPlacementChange(hosts, added, nil)
	for index, site := range []string{"a", "b", "c"} {
		move.SetSite(node.Ledger(3+index), site)
	}
	protocoltest.Amend(network, testEffectiveBatch-1, move)
	protocoltest.Amend(network, testEffectiveBatch, network.NewPlacementChange(hosts, nil, []int{0, 1, 2}))
	return network, network.LatestPlacement().ListShards(3)
}

func TestPendingKeyIsAcceptedOnlyByANodeThatMayLag(t *testing.T) {
	replaced := node.Matcher(6)
	network, previous, next := replaceKey(replaced)
	m := startMembership(network, node.Gateway(0), network.Gateways[0].Key)
	require.Equal(t, []protocol.Member{previous, next}, m.listIdentities(replaced))
	require.NoError(t, m.observeBatch(100, nil))
	require.Equal(t, []protocol.Member{previous}, m.listIdentities(replaced))
	require.True(t, m.Status().Ready)

	m.now += time.Minute
	require.NoError(t, m.observeBatch(100, nil))
	require.Contains(t, m.Status().Reason, "no batch has followed batch 100")
	require.Equal(t, []protocol.Member{previous, next}, m.listIdentities(replaced))

	require.NoError(t, m.observeBatch(testEffectiveBatch+protocol.KeyHandoverBatches, nil))
	require.Equal(t, []protocol.Member{previous, next}, m.listIdentities(replaced))
	require.NoError(t, m.observeBatch(testEffectiveBatch+protocol.KeyRetirementBatches, nil))
	require.Equal(t, []protocol.Member{next}, m.listIdentities(replaced))
}

func TestProcessIsReadyOnlyWhileItsKeyIsInForce(t *testing.T) {
	for _, id := range []node.ID{node.Matcher(6), node.Ledger(1)} {
		network, previous, next := replaceKey(id)
		original, replacement := startMembership(network, id, previous.Key), startMembership(network, id, next.Key)
		for batch, isReplaced := range map[uint64]bool{100: false, testEffectiveBatch: true} {
			original.core.status = node.Status{Ready: true, Batch: batch}
			replacement.core.status = original.core.status
			require.Equal(t, !isReplaced, original.Status().Ready)
			require.Equal(t, isReplaced, replacement.Status().Ready)
		}
	}
}

func TestReplacedMatcherRunsUntilAQuorumHasCertifiedBatchesWithoutIt(t *testing.T) {
	id := node.Matcher(6)
	network, previous, _ := replaceKey(id)
	m := startMembership(network, id, previous.Key)
	m.HandleConnection(node.Matcher(0), true)
	require.NoError(t, m.observeBatch(testEffectiveBatch, matcher.Details{CutBatch: testEffectiveBatch + protocol.KeyHandoverBatches - 1}))
	require.Error(t, m.observeBatch(testEffectiveBatch, matcher.Details{CutBatch: testEffectiveBatch + protocol.KeyHandoverBatches}))

	m.HandleConnection(node.Matcher(0), false)
	require.Error(t, m.observeBatch(testEffectiveBatch, matcher.Details{}), "peers of release 0.4.0 close its links at the effective batch")
}

func TestReplacedMatcherRunsUntilItsLastBatchHasSettled(t *testing.T) {
	id := node.Matcher(6)
	network, previous, _ := replaceKey(id)
	m := startMembership(network, id, previous.Key)
	m.HandleConnection(node.Matcher(0), true)
	details := matcher.Details{CutBatch: testEffectiveBatch + protocol.KeyHandoverBatches, Watermark: testEffectiveBatch - 2}
	require.NoError(t, m.observeBatch(details.CutBatch, details))
	details.Watermark++
	require.Error(t, m.observeBatch(details.CutBatch, details))
}

func TestReplacedMatcherThatMissedItsHandoverExits(t *testing.T) {
	id := node.Matcher(6)
	network, previous, _ := replaceKey(id)
	m := startMembership(network, id, previous.Key)
	details := matcher.Details{CutBatch: testEffectiveBatch - 5}
	require.NoError(t, m.observeBatch(details.CutBatch, details))
	m.HandleConnection(node.Matcher(0), true)
	m.HandleConnection(node.Ledger(0), true)
	m.HandleMessage(node.Ledger(0), ledgerrpc.Progress{CertifiedBatch: testEffectiveBatch + protocol.KeyHandoverBatches}.Message())
	require.NoError(t, m.observeBatch(details.CutBatch, details), "a peer may need its signature of an unsettled batch")
	m.HandleConnection(node.Ledger(0), false)
	m.HandleConnection(node.Matcher(0), false)
	require.ErrorContains(t, m.observeBatch(details.CutBatch, details), "replaced the key of matcher:6")
}

func TestReplacedMatcherThatHearsOfNoLaterBatchExits(t *testing.T) {
	id := node.Matcher(6)
	network, previous, _ := replaceKey(id)
	m := startMembership(network, id, previous.Key)
	require.NoError(t, m.observeBatch(testEffectiveBatch-5, matcher.Details{}))
	m.now += time.Hour
	err := m.observeBatch(testEffectiveBatch-5, matcher.Details{})
	knownissue.ExpectFailure(t, 1006, func(t testing.TB) { require.Error(t, err) })
}

func TestRevokedNodesServeUntilTheEffectiveBatchSettlesWithoutThem(t *testing.T) {
	network, shards := replaceLedgers()
	m := startMembership(network, node.Gateway(0), network.Gateways[0].Key)
	m.announceShards(testEffectiveBatch-1, shards, 0, 1, 2, 3, 4, 5)
	require.NoError(t, m.observeBatch(testEffectiveBatch-1, nil))
	require.NotEmpty(t, m.listIdentities(node.Ledger(0)))

	m.announceShards(2*testEffectiveBatch, shards, 0, 1, 2, 3)
	require.NoError(t, m.observeBatch(2*testEffectiveBatch, nil))
	require.NotEmpty(t, m.listIdentities(node.Ledger(0)))

	m.announceShards(2*testEffectiveBatch, shards, 4)
	require.NoError(t, m.observeBatch(2*testEffectiveBatch, nil))
	require.Empty(t, m.listIdentities(node.Ledger(0)))
}

func TestLedgerNodeRetiresASiblingOnlyOnceItHoldsItsHistory(t *testing.T) {
	const batch = 2 * testEffectiveBatch
	incomplete, complete := ledger.Details{IsConfirmedByMatchers: true, MissingCount: 500}, ledger.Details{IsConfirmedByMatchers: true}
	network, _ := replaceLedgers()
	m := startMembership(network, node.Ledger(3), network.GetMember(node.Ledger(3)).Key)
	require.NoError(t, m.observeBatch(batch, incomplete))
	require.NotEmpty(t, m.listIdentities(node.Ledger(0)))
	require.NoError(t, m.observeBatch(batch, complete))
	require.Empty(t, m.listIdentities(node.Ledger(0)))

	network, previous, next := replaceKey(node.Ledger(0))
	m = startMembership(network, node.Ledger(1), network.Ledgers[1].Key)
	replaced := startMembership(network, node.Ledger(0), previous.Key)
	replaced.HandleConnection(node.Ledger(1), true)
	require.NoError(t, m.observeBatch(batch, incomplete))
	require.Equal(t, []protocol.Member{previous, next}, m.listIdentities(node.Ledger(0)))
	require.NoError(t, replaced.observeBatch(batch, complete))
	require.NoError(t, m.observeBatch(batch, complete))
	require.Equal(t, []protocol.Member{next}, m.listIdentities(node.Ledger(0)))
	replaced.HandleConnection(node.Ledger(1), false)
	require.Error(t, replaced.observeBatch(batch, complete))
}

func TestSiteLossesCountTheNodesThatServe(t *testing.T) {
	network, shards := replaceLedgers()
	m := startMembership(network, node.Gateway(0), network.Gateways[0].Key)
	losesShards := func(batch uint64) bool {
		require.NoError(t, m.observeBatch(batch, nil))
		return slices.ContainsFunc(m.listSiteLosses(m.Status(), nil), func(loss protocol.SiteLoss) bool {
			return slices.Contains(loss.StopReasons, fmt.Sprintf("%[1]d of %[1]d shards lose their majority of replicas", len(shards)))
		})
	}
	m.announceShards(100, shards, 0, 1, 2)
	require.True(t, losesShards(100))
	require.True(t, losesShards(testEffectiveBatch-1), "the new hosts do not run yet")
	m.announceShards(testEffectiveBatch, shards, 3, 4, 5)
	require.False(t, losesShards(testEffectiveBatch))
}

// A ledger node's previous process gives up its links to its siblings only once it has the effective batch.
func TestMatcherAcceptsAReplacedLedgerKeyUntilTheEffectiveBatchHasSettled(t *testing.T) {
	replaced := node.Ledger(1)
	network, previous, next := replaceKey(replaced)
	m := startMembership(network, node.Matcher(0), network.Matchers[0].Key)
	require.NoError(t, m.observeBatch(testEffectiveBatch+5, matcher.Details{Watermark: testEffectiveBatch - 1}))
	require.Equal(t, []protocol.Member{previous, next}, m.listIdentities(replaced))
	require.NoError(t, m.observeBatch(testEffectiveBatch+5, matcher.Details{Watermark: testEffectiveBatch}))
	require.Equal(t, []protocol.Member{next}, m.listIdentities(replaced))

	restarted := startMembership(network, node.Matcher(0), network.Matchers[0].Key)
	require.NoError(t, restarted.observeBatch(testEffectiveBatch+2*network.Parameters.MaxUnsettledBatches, matcher.Details{}))
	require.Equal(t, []protocol.Member{next}, restarted.listIdentities(replaced))
}

func TestKeyThatARecoveryReplacesHasNoHandover(t *testing.T) {
	const resumeBatch = testEffectiveBatch / 2
	id := node.Matcher(3)
	network, previous, next := replaceKey(id)
	protocoltest.Amend(network, resumeBatch, protocol.Recovery{LastBatch: 20}.Change())
	peer := startMembership(network, node.Matcher(0), network.GetMember(node.Matcher(0)).Key)
	for _, batch := range []uint64{0, resumeBatch - 1, resumeBatch} {
		require.NoError(t, peer.observeBatch(batch, matcher.Details{}))
		require.Equal(t, []protocol.Member{next}, peer.listIdentities(id), batch)
		require.ErrorContains(t, startMembership(network, id, previous.Key).observeBatch(batch, matcher.Details{}), "replaced the key of matcher:3 as of batch 500")
		require.NoError(t, startMembership(network, id, next.Key).observeBatch(batch, matcher.Details{}))
	}
}

func TestLedgerNodeAcceptsANewKeyDuringTheMatchersSurvey(t *testing.T) {
	network, previous, next := replaceKey(node.Ledger(0))
	m := startMembership(network, node.Ledger(1), network.Ledgers[1].Key)
	require.NoError(t, m.observeBatch(testEffectiveBatch+7, ledger.Details{}))
	require.Equal(t, []protocol.Member{previous, next}, m.listIdentities(node.Ledger(0)), "the node may be cut off from the matchers")
	for index := range network.Quorum() {
		m.HandleConnection(node.Matcher(index), true)
	}
	require.NoError(t, m.observeBatch(testEffectiveBatch+7, ledger.Details{}))
	require.Equal(t, []protocol.Member{next}, m.listIdentities(node.Ledger(0)))
}

func TestStuckLedgerProcessGivesWayToItsReplacement(t *testing.T) {
	replaced := node.Ledger(1)
	for _, id := range []node.ID{node.Matcher(0), node.Gateway(0)} {
		network, previous, next := replaceKey(replaced)
		m := startMembership(network, id, network.GetMember(id).Key)
		shards, settledBatch := network.GenesisPlacement().ListShards(0), uint64(testEffectiveBatch-4)
		m.announceShards(testEffectiveBatch+5, shards, 0)
		// The first is the new process, which has no history, and the second a previous one that has settled the last batch.
		for _, batch := range []uint64{0, settledBatch} {
			m.announceShards(batch, shards, replaced.Index)
			require.NoError(t, m.observeBatch(settledBatch, nil))
			require.Equal(t, []protocol.Member{previous, next}, m.listIdentities(replaced))
		}
		// If the majority needs the stuck process, no batch is cut more than MaxUnsettledBatches after its last.
		m.announceShards(testEffectiveBatch+5-network.Parameters.MaxUnsettledBatches, shards, replaced.Index)
		require.NoError(t, m.observeBatch(settledBatch, nil))
		m.HandleConnection(replaced, false)
		require.NoError(t, m.observeBatch(settledBatch, nil))
		require.Equal(t, []protocol.Member{next}, m.listIdentities(replaced))
	}
}

// Only the previous processes have the state of shard 0, and they hand it over once the matchers have sent them the effective batch.
func TestStuckLedgerProcessKeepsItsLinkWhileNoOtherHostHasItsShard(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion, genesis.Ledgers = protocol.Rules3, append(genesis.Ledgers[:3:3], protocoltest.NewLedgerMember(3))
	network, replaced := protocoltest.NewNetwork(genesis), node.Ledger(1)
	previous, next := network.GetMember(replaced), protocoltest.NewLedgerMember(9)
	protocoltest.Amend(network, testEffectiveBatch, network.ProposeMemberChange(replaced, next))
	next = network.GetMember(replaced)
	m := startMembership(network, node.Matcher(0), network.Matchers[0].Key)
	announceBatch := func(batch uint64, ledgers ...int) {
		for _, index := range ledgers {
			m.announceShards(batch, network.GenesisPlacement().ListShards(index), index)
		}
		require.NoError(t, m.observeBatch(testEffectiveBatch+5, matcher.Details{}))
	}
	announceBatch(testEffectiveBatch+5-network.Parameters.MaxUnsettledBatches, 0, 1, 2)
	announceBatch(testEffectiveBatch+5, 3)
	require.Equal(t, []protocol.Member{previous, next}, m.listIdentities(replaced))
	announceBatch(testEffectiveBatch, 0)
	require.Equal(t, []protocol.Member{next}, m.listIdentities(replaced))
	m.HandleConnection(node.Ledger(0), false)
	require.Equal(t, []protocol.Member{previous, next}, m.listIdentities(replaced))
}

func TestStuckLedgerProcessGivesWayWhileItsOnlySourceHasAReplacedKey(t *testing.T) {
	source, stuck := node.Ledger(0), node.Ledger(1)
	network, _, _ := replaceKey(source)
	protocoltest.Amend(network, testEffectiveBatch+1, network.ProposeMemberChange(stuck, protocoltest.NewLedgerMember(9)))
	m := startMembership(network, node.Matcher(0), network.Matchers[0].Key)
	const cutBatch = testEffectiveBatch + 4
	announceBatches := func(peer node.ID, durableBatch, certifiedBatch uint64) {
		m.HandleConnection(peer, true)
		m.HandleMessage(peer, ledgerrpc.Progress{DurableBatch: durableBatch, CertifiedBatch: certifiedBatch}.Message())
		require.NoError(t, m.observeBatch(cutBatch, matcher.Details{}))
	}
	announceBatches(stuck, cutBatch-network.Parameters.MaxUnsettledBatches, cutBatch)
	announceBatches(source, testEffectiveBatch-1, cutBatch)
	require.Len(t, m.listIdentities(stuck), 2, "no source has reached an effective batch")
	announceBatches(source, testEffectiveBatch, cutBatch)
	require.Equal(t, []protocol.Member{network.GetMember(stuck)}, m.listIdentities(stuck))
	require.Len(t, m.listIdentities(source), 2)
}

// The successor of node 0 lacks a batch that only the successor of node 1 has, whose stuck previous process holds the link.
func TestStalledLedgerNodeProbesItsStuckSiblingsSuccessor(t *testing.T) {
	id, stuck := node.Ledger(0), node.Ledger(1)
	network, _, next := replaceKey(id)
	protocoltest.Amend(network, testEffectiveBatch+1, network.ProposeMemberChange(stuck, protocoltest.NewLedgerMember(9)))
	for batch, expectsProbe := range map[uint64]bool{0: false, testEffectiveBatch - 5: true, testEffectiveBatch + 1: true, testEffectiveBatch + 10: false} {
		m := startMembership(network, id, next.Key)
		m.HandleConnection(stuck, true)
		m.core.status = node.Status{Batch: batch, Details: ledger.Details{CertifiedBatch: testEffectiveBatch + 10}}
		hasProbed, acceptedAt := false, m.now
		for m.now < time.Minute {
			m.now += statusInterval
			require.NoError(t, m.observeStatus(m.Status()))
			if identities := m.listIdentities(stuck); len(identities) == 2 {
				acceptedAt = m.now
			} else {
				require.Equal(t, []protocol.Member{network.GetMember(stuck)}, identities)
				require.Less(t, m.now-acceptedAt, siblingTimeout)
				hasProbed = true
			}
		}
		require.Equal(t, expectsProbe, hasProbed, "at batch %d", batch)
	}
}

// The previous process gets no more batches, and runs for as long as this node gives it the link.
func TestStalledLedgerNodeRefusesAReplacedKeyWhoseBatchesItHas(t *testing.T) {
	replaced, id := node.Ledger(0), node.Ledger(1)
	network, previous, next := replaceKey(replaced)
	protocoltest.Amend(network, 2*testEffectiveBatch, network.ProposeMemberChange(id, protocoltest.NewLedgerMember(9)))
	for _, key := range []protocol.PublicKey{network.Ledgers[id.Index].Key, network.GetMember(id).Key} {
		m := startMembership(network, id, key)
		observeFor := func(duration time.Duration, batch, gaplessBatch uint64) {
			m.core.status = node.Status{Batch: batch, Details: ledger.Details{CertifiedBatch: batch, GaplessBatch: gaplessBatch}}
			for deadline := m.now + duration; m.now < deadline; m.now += statusInterval {
				require.NoError(t, m.observeStatus(m.Status()))
			}
		}
		observeFor(time.Minute, testEffectiveBatch+3, testEffectiveBatch-1)
		require.Equal(t, []protocol.Member{previous, next}, m.listIdentities(replaced), "the previous process may have the only copy of a gap")
		observeFor(time.Minute, testEffectiveBatch+3, testEffectiveBatch+3)
		require.Equal(t, []protocol.Member{next}, m.listIdentities(replaced))
		observeFor(statusInterval, testEffectiveBatch+500, testEffectiveBatch+3)
		require.Equal(t, []protocol.Member{next}, m.listIdentities(replaced), "the node is catching up from the successor")
	}
}

func TestLedgerNodeWithADamagedRecordRetiresNoKey(t *testing.T) {
	network, previous, next := replaceKey(node.Ledger(0))
	m := startMembership(network, node.Ledger(1), network.Ledgers[1].Key)
	observeDamage := func(hasDamage bool) []protocol.Member {
		for range 3 {
			m.now += retirementDelay
			require.NoError(t, m.observeBatch(m.highestBatch+testEffectiveBatch, ledger.Details{IsConfirmedByMatchers: true, MissingCount: 1, HasDamage: hasDamage}))
		}
		return m.listIdentities(node.Ledger(0))
	}
	require.Contains(t, observeDamage(true), previous)
	require.Equal(t, []protocol.Member{next}, observeDamage(false))
	identities := observeDamage(true)
	knownissue.ExpectFailure(t, 1143, func(t testing.TB) {
		require.Contains(t, identities, previous, "the damage is found after the retirement")
	})
}

// The gap is after the batches that the previous process has.
func TestAdvancingLedgerNodeFetchesALaterGapFromTheSuccessor(t *testing.T) {
	network, _, next := replaceKey(node.Ledger(0))
	m := startMembership(network, node.Ledger(1), network.Ledgers[1].Key)
	isSuccessorPreferred := false
	for batch := uint64(3 * testEffectiveBatch); m.now < time.Minute; batch, m.now = batch+1, m.now+statusInterval {
		m.core.status = node.Status{Batch: batch, Details: ledger.Details{CertifiedBatch: batch, GaplessBatch: testEffectiveBatch + 3, MissingCount: 100}}
		require.NoError(t, m.observeStatus(m.Status()))
		isSuccessorPreferred = isSuccessorPreferred || m.listIdentities(node.Ledger(0))[0] == next
	}
	knownissue.ExpectFailure(t, 1141, func(t testing.TB) { require.True(t, isSuccessorPreferred) })
}

func TestPreviousLedgerProcessOutlastsALateStartOfItsSiblings(t *testing.T) {
	network, previous, _ := replaceKey(node.Ledger(0))
	m := startMembership(network, node.Ledger(0), previous.Key)
	m.now += 4 * time.Second
	err := m.observeBatch(testEffectiveBatch, ledger.Details{CertifiedBatch: testEffectiveBatch})
	knownissue.ExpectFailure(t, 1144, func(t testing.TB) { require.NoError(t, err) })
}

// The successors need about 30 batches to copy a history of testEffectiveBatch batches.
func TestGatewayReachesTheHistoryDuringTheBackfillOfEveryReplica(t *testing.T) {
	network := newAmendableNetwork()
	for index := range network.Ledgers {
		protocoltest.Amend(network, testEffectiveBatch+uint64(index), network.ProposeMemberChange(node.Ledger(index), protocoltest.NewLedgerMember(9+index)))
	}
	m := startMembership(network, node.Gateway(0), network.Gateways[0].Key)
	require.NoError(t, m.observeBatch(testEffectiveBatch+10, nil))
	identities := slices.Concat(m.listIdentities(node.Ledger(0)), m.listIdentities(node.Ledger(1)), m.listIdentities(node.Ledger(2)))
	knownissue.ExpectFailure(t, 1005, func(t testing.TB) {
		require.Greater(t, len(identities), len(network.Ledgers), "the gateway accepts no previous process")
	})
}

func TestSurveyGivesTheLinkToTheKeyThatItAwaits(t *testing.T) {
	replaced := node.Ledger(1)
	network, previous, next := replaceKey(replaced)
	m := startMembership(network, node.Matcher(0), network.Matchers[0].Key)
	require.NoError(t, m.observeBatch(100, matcher.Details{AwaitedLedgerKeys: map[int]uint64{replaced.Index: testEffectiveBatch}}))
	require.Equal(t, []protocol.Member{next}, m.listIdentities(replaced))
	require.NoError(t, m.observeBatch(testEffectiveBatch-2, matcher.Details{}))
	require.Equal(t, []protocol.Member{previous, next}, m.listIdentities(replaced))
}
