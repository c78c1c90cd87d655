package membership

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
	"kiwara.example/kiwara/internal/node/archiving"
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
	*Core
	core scriptedCore
	now  time.Duration
}

func startMembership(network *protocol.Network, id node.ID, key protocol.PublicKey) *testMembership {
	m := &testMembership{}
	m.Core = New(Config{Network: network, ID: id, Key: key, GetTime: func() time.Duration { return m.now }}, &m.core)
	m.Start()
	return m
}

// observeBatch lets the core report batch as ready, for long enough that siblingTimeout ends.
func (m *testMembership) observeBatch(batch uint64, details any) (err error) {
	m.core.status = node.Status{Ready: true, Batch: batch, Details: details}
	for range 2 * siblingTimeout / ObserveInterval {
		m.now += ObserveInterval
		err = m.Observe(m.Status())
	}
	return err
}

func (m *testMembership) announceBatch(batch uint64, voters protocol.Voters, replicas ...node.ID) {
	for _, replica := range replicas {
		m.HandleConnection(replica, true)
		m.HandleMessage(replica, ledgerrpc.Progress{DurableBatch: batch, Voters: voters, Shards: m.network.GenesisPlacement().ListShards(0)}.Message())
	}
}

func (m *testMembership) findLink(peer node.ID) Link {
	links := m.ListLinks()
	return links[slices.IndexFunc(links, func(link Link) bool { return link.Peer == peer })]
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

func TestMatcherIsReadyOnlyWhileItsKeyIsInForce(t *testing.T) {
	id := node.Matcher(6)
	network, previous, next := replaceKey(id)
	original, replacement := startMembership(network, id, previous.Key), startMembership(network, id, next.Key)
	for batch, isReplaced := range map[uint64]bool{100: false, testEffectiveBatch: true} {
		original.core.status = node.Status{Ready: true, Batch: batch}
		replacement.core.status = original.core.status
		require.Equal(t, !isReplaced, original.Status().Ready)
		require.Equal(t, isReplaced, replacement.Status().Ready)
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
	require.Error(t, m.observeBatch(testEffectiveBatch, matcher.Details{}), "no other matcher can use it")
}

func TestReplacedMatcherRunsWithoutLinksUntilAStoreHasItsInputs(t *testing.T) {
	id, batch := node.Matcher(6), uint64(testEffectiveBatch+protocol.KeyHandoverBatches)
	network, previous, _ := replaceKey(id)
	m := startMembership(network, id, previous.Key)
	details := matcher.Details{Archive: &archiving.Status{UnstoredCount: 1}}
	require.NoError(t, m.observeBatch(testEffectiveBatch-5, details))
	require.NotEmpty(t, m.findLink(node.Matcher(0)).Identities)

	require.NoError(t, m.observeBatch(batch, details))
	require.Contains(t, m.Status().Reason, "once a store has each object")
	for _, link := range m.ListLinks() {
		require.Empty(t, link.Identities, link.Peer)
	}
	details.Archive.UnstoredCount = 0
	require.ErrorIs(t, m.observeBatch(batch, details), node.ErrRetired)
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

func TestRevokedNodeKeepsItsLinkUntilABatchSettlesWithoutItsVote(t *testing.T) {
	network, _ := replaceLedgers()
	m, revoked := startMembership(network, node.Gateway(0), network.Gateways[0].Key), node.Ledger(0)
	m.announceBatch(2*testEffectiveBatch, protocol.Voters{Next: 2}, revoked, node.Ledger(1), node.Ledger(3), node.Ledger(4))
	require.NoError(t, m.observeBatch(2*testEffectiveBatch, nil))
	require.NotEmpty(t, m.findLink(revoked).Identities)
	require.True(t, m.findLink(revoked).IsExpected)

	m.announceBatch(3*testEffectiveBatch, protocol.Voters{Current: 2, Next: 2}, revoked, node.Ledger(1), node.Ledger(3))
	require.NoError(t, m.observeBatch(2*testEffectiveBatch, nil))
	require.NotEmpty(t, m.findLink(revoked).Identities, "that batch has not settled")

	m.announceBatch(3*testEffectiveBatch, protocol.Voters{Current: 2, Next: 2}, node.Ledger(4))
	require.NoError(t, m.observeBatch(2*testEffectiveBatch, nil))
	require.Equal(t, Link{Peer: revoked, IsDialer: true}, m.findLink(revoked))

	restarted := New(Config{Network: network, ID: m.id, Key: m.key, Progress: m.GetProgress(), GetTime: m.getTime}, &m.core)
	require.Empty(t, restarted.listIdentities(revoked))
}

func TestEachLedgerKeyHasItsOwnLinkUntilItsSuccessorSettlesABatch(t *testing.T) {
	replaced, successor := node.Ledger(1), node.Ledger(1).WithGeneration(1)
	for _, id := range []node.ID{node.Matcher(0), node.Gateway(0)} {
		network, previous, next := replaceKey(replaced)
		m := startMembership(network, id, network.GetMember(id).Key)
		for _, batch := range []uint64{100, 100 * testEffectiveBatch} {
			m.announceBatch(batch, protocol.Voters{}, node.Ledger(0), replaced)
			m.now += time.Hour
			require.NoError(t, m.observeBatch(batch, nil))
			require.Equal(t, Link{replaced, id.Role == node.RoleGateway, []protocol.Member{previous}, true}, m.findLink(replaced))
			require.Equal(t, Link{successor, id.Role == node.RoleGateway, []protocol.Member{next}, false}, m.findLink(successor))
		}
		m.announceBatch(101*testEffectiveBatch, protocol.Voters{Current: 1, Next: 1}, node.Ledger(0), successor)
		require.NoError(t, m.observeBatch(101*testEffectiveBatch, nil))
		require.Empty(t, m.findLink(replaced).Identities)
		require.True(t, m.findLink(successor).IsExpected)
	}
}

// A replaced process may hold the only copy of a batch, and needs its siblings' inventories before it exits.
func TestLedgerKeysKeepTheirLinksToEachOtherAndNoTimeoutEndsTheirProcesses(t *testing.T) {
	network, previous, next := replaceKey(node.Ledger(0))
	processes := []*testMembership{
		startMembership(network, node.Ledger(0), previous.Key), startMembership(network, node.Ledger(0), next.Key), startMembership(network, node.Ledger(1), network.Ledgers[1].Key),
	}
	for _, m := range processes {
		for index := range network.Matchers {
			m.HandleConnection(node.Matcher(index), true)
		}
		m.now += time.Hour
		require.NoError(t, m.observeBatch(100*testEffectiveBatch, ledger.Details{Voters: protocol.Voters{Current: 1, Next: 1}}))
	}
	for index, m := range processes {
		for _, peer := range processes[index+1:] {
			require.Equal(t, peer.key, m.findLink(peer.id).Identities[0].Key)
			require.Equal(t, m.key, peer.findLink(m.id).Identities[0].Key)
			require.NotEqual(t, m.findLink(peer.id).IsDialer, peer.findLink(m.id).IsDialer)
			require.Equal(t, index == 0, m.findLink(peer.id).IsDialer, "the replaced key dials")
			require.Equal(t, index != 0, peer.findLink(m.id).IsExpected)
		}
	}
}

func TestSiteLossesCountTheVoters(t *testing.T) {
	network, shards := replaceLedgers()
	m := startMembership(network, node.Gateway(0), network.Gateways[0].Key)
	losesShards := func(batch uint64) bool {
		require.NoError(t, m.observeBatch(batch, nil))
		return slices.ContainsFunc(m.ListSiteLosses(m.Status(), nil), func(loss protocol.SiteLoss) bool {
			return slices.Contains(loss.StopReasons, fmt.Sprintf("%[1]d of %[1]d shards lose their majority of replicas", len(shards)))
		})
	}
	m.announceBatch(100, protocol.Voters{}, node.Ledger(0), node.Ledger(1))
	require.True(t, losesShards(100))
	require.True(t, losesShards(testEffectiveBatch-1), "the new hosts do not run yet")
	m.announceBatch(2*testEffectiveBatch, protocol.Voters{Current: 1, Next: 1}, node.Ledger(3), node.Ledger(4))
	require.False(t, losesShards(2*testEffectiveBatch))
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

func TestEveryLinkHasTwoEndsAndOneDialer(t *testing.T) {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.ShardCount = 8
	for index := len(genesis.Ledgers); index < 8; index++ {
		genesis.Ledgers = append(genesis.Ledgers, protocoltest.NewLedgerMember(index))
	}
	network := protocoltest.NewNetwork(genesis)
	protocoltest.Amend(network, testEffectiveBatch, network.ProposeMemberChange(node.Ledger(1), protocoltest.NewLedgerMember(9)))
	processes := map[node.ID]*testMembership{}
	for _, id := range network.ListKnownGenerations() {
		processes[id] = startMembership(network, id, network.ListMembersSince(id, 0)[id.Generation].Key)
	}
	var siblings []node.ID
	for id, m := range processes {
		for _, link := range m.ListLinks() {
			require.NotEqual(t, link.IsDialer, processes[link.Peer].findLink(id).IsDialer)
			if id == node.Ledger(0) && link.Peer.Role == node.RoleLedger {
				siblings = append(siblings, link.Peer)
			}
		}
	}
	require.Equal(t, []node.ID{node.Ledger(1), node.Ledger(1).WithGeneration(1), node.Ledger(2), node.Ledger(6), node.Ledger(7)}, siblings)
}

func TestNodeStopsWhenAnAmendmentFileReplacesItsKey(t *testing.T) {
	for _, id := range []node.ID{node.Matcher(2), node.Ledger(2)} {
		original := protocoltest.NewFixtureNetwork()
		replacement := protocol.Member{Key: protocoltest.DeriveKey("replacement", 0).PublicKey()}
		network, err := original.Amend(protocoltest.SignAmendment(original, id, replacement, 100))
		require.NoError(t, err)
		m := startMembership(network, id, original.GetMember(id).Key)
		require.NoError(t, m.observeBatch(99, nil))
		require.ErrorContains(t, m.observeBatch(100, nil), fmt.Sprintf("replaced the key of %s as of batch 100", id))
	}
}

// Its siblings wait for a retired key to dial, and the matchers refuse it.
func TestLedgerNodeThatTheMatchersRefuseDialsEverySibling(t *testing.T) {
	network := newAmendableNetwork()
	m := startMembership(network, node.Ledger(0), network.GetMember(node.Ledger(0)).Key)
	observeFor := func(duration time.Duration) {
		m.now += duration
		require.NoError(t, m.Observe(m.Status()))
	}
	for index := range network.MaxFaulty() {
		m.HandleConnection(node.Matcher(index), true)
	}
	observeFor(matcherTimeout - time.Millisecond)
	require.False(t, m.findLink(node.Ledger(1)).IsDialer)
	observeFor(time.Millisecond)
	require.True(t, m.findLink(node.Ledger(1)).IsDialer)
	m.HandleConnection(node.Matcher(network.MaxFaulty()), true)
	observeFor(ObserveInterval)
	require.False(t, m.findLink(node.Ledger(1)).IsDialer)
}
