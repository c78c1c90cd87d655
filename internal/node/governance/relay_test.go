package governance

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// testCluster runs matchers and ledger nodes in virtual time. Each start has its own Network.
type testCluster struct {
	*nodetest.Cluster
	t        *testing.T
	genesis  *protocol.Genesis
	network  *protocol.Network
	relays   map[node.ID]*Relay
	failures map[node.ID]error
	// keys holds the keys that differ from those of the genesis.
	keys map[node.ID]*signature.PrivateKey
}

// startCluster returns a cluster whose amendments are due a day ahead.
func startCluster(t *testing.T) *testCluster {
	return startClusterWithWindow(t, 24*time.Hour.Milliseconds())
}

func startClusterWithWindow(t *testing.T, amendmentWindowMS int64) *testCluster {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.AmendmentWindowMS = amendmentWindowMS
	genesis.Parameters.RulesVersion, genesis.Parameters.SnapshotIntervalBatches = protocol.Rules1, 20
	c := &testCluster{nodetest.NewCluster(t), t, genesis, protocoltest.NewNetwork(genesis), map[node.ID]*Relay{}, map[node.ID]error{}, map[node.ID]*signature.PrivateKey{}}
	for _, id := range c.listNodes() {
		files := memoryfs.New().Root()
		if id.Role == node.RoleMatcher {
			matchertest.CreateVoteLog(t, files)
		} else {
			matchertest.InitializeLedger(t, files, protocoltest.DeriveKey("ledger", id.Index))
		}
		c.startNode(id, files)
	}
	c.waitForBatch(2)
	return c
}

func (c *testCluster) listNodes() []node.ID {
	return c.network.ListNodes()[:protocoltest.MatcherCount+protocoltest.LedgerCount]
}

func (c *testCluster) startNode(id node.ID, files storage.FS) {
	c.StartNode(id, func(environment *nodetest.Environment) node.Core {
		environment.OnFail = func(err error) { c.failures[id] = err }
		network, key := c.network.Clone(), cmp.Or(c.keys[id], protocoltest.DeriveKey(id.Role.String(), id.Index))
		var core node.Core
		if id.Role == node.RoleMatcher {
			core = matcher.New(matcher.Config{Genesis: c.genesis, Network: network, Index: id.Index, Key: key, FS: files}, environment)
		} else {
			core = ledger.New(environment, ledger.Config{Genesis: c.genesis, Network: network, Index: id.Index, Key: key, FS: files})
		}
		c.relays[id] = NewRelay(environment, Config{Network: network, ID: id, Key: key, FS: files}, core)
		return c.relays[id]
	})
}

// waitForBatch requires that every running node reaches batch, and that none fails.
func (c *testCluster) waitForBatch(batch uint64) {
	c.t.Helper()
	for _, id := range c.listNodes() {
		hasReached := func() bool { return c.GetEnvironment(id) == nil || c.relays[id].Status().Batch >= batch }
		require.True(c.t, c.RunUntil(time.Minute, hasReached), "%s: %+v", id, c.relays[id].Status())
	}
	require.Empty(c.t, c.failures)
}

func (c *testCluster) submitChange(id node.ID, effectiveBatch uint64, change protocol.Change) {
	c.t.Helper()
	relay := c.relays[id]
	amendment := protocoltest.SignLiveAmendment(relay.config.Network, effectiveBatch, change)
	require.NoError(c.t, relay.Submit(*amendment))
	require.True(c.t, c.RunUntil(5*time.Second, func() bool { return len(relay.ListConfirmed()) == int(amendment.Sequence) }))
}

// proposeUnchecked bypasses the checks of Submit.
func (c *testCluster) proposeUnchecked(amendment *protocol.LiveAmendment) {
	for index := range protocoltest.MatcherCount {
		c.SendMessage(node.Ledger(0), node.Matcher(index), node.Message{Kind: node.KindAmendmentProposal, Payload: amendment.Append(nil)})
	}
}

func (c *testCluster) requireConfirmedCount(expected int) {
	c.t.Helper()
	for id, relay := range c.relays {
		require.Len(c.t, relay.ListConfirmed(), expected, id)
		require.Len(c.t, relay.config.Network.LiveAmendments(), expected, id)
	}
}

func TestUpdateFixture(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	protocoltest.Amend(network, 500, protocol.SetParameters("rules_version", "2"))
	fixture.CheckBytes(t, "update", update{1, network.LiveAmendments()}.encode())
}

func TestAmendmentsSpreadDespiteLossAndAreStored(t *testing.T) {
	c, random := startCluster(t), rand.New(rand.NewPCG(1, 1))
	c.Intercept = func(packet *nodetest.Packet) bool { return packet.Kind != node.KindAmendments || random.IntN(3) == 0 }
	c.submitChange(node.Ledger(1), 30, protocol.SetParameters("rules_version", "2"))
	c.submitChange(node.Matcher(3), 40, protocol.SetParameters("batch_interval_ms", "50"))
	c.waitForBatch(30)
	for _, step := range []struct {
		batch    uint64
		duration time.Duration
	}{{39, 9 * 200 * time.Millisecond}, {59, 20 * 50 * time.Millisecond}} {
		startTime := c.Now()
		c.waitForBatch(step.batch)
		require.InDelta(t, step.duration, c.Now()-startTime, float64(25*time.Millisecond))
	}
	c.requireConfirmedCount(2)

	updateCount := 0
	c.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == node.KindAmendments {
			updateCount++
		}
		return packet.Kind != node.KindAmendments
	}
	c.RunFor(time.Second)
	require.Zero(t, updateCount, "nothing is sent once every peer has reported the amendments")
	for _, id := range c.listNodes() {
		c.startNode(id, c.relays[id].config.FS)
	}
	c.requireConfirmedCount(2)
	c.waitForBatch(100)
}

func TestAbsentMatchersLearnAnAmendmentFromBlocksAndSnapshots(t *testing.T) {
	c, lagging, wiped := startCluster(t), node.Matcher(5), node.Matcher(6)
	c.StopNode(lagging)
	c.StopNode(wiped)
	c.Intercept = func(packet *nodetest.Packet) bool {
		return packet.Kind != node.KindAmendments || packet.To != lagging && packet.To != wiped
	}
	c.submitChange(node.Matcher(0), 17, protocol.SetParameters("rules_version", "2"))
	c.waitForBatch(18)
	c.startNode(lagging, c.relays[lagging].config.FS)
	c.waitForBatch(90)
	c.startNode(wiped, memoryfs.New().Root())
	c.startNode(node.Ledger(0), memoryfs.New().Root())
	c.waitForBatch(110)
	for _, id := range c.listNodes() {
		require.Equal(t, protocol.Rules2, c.relays[id].config.Network.RulesAt(17), id)
	}
}

func TestMatchersOrderNoLateInvalidOrUnapprovedAmendment(t *testing.T) {
	c, change := startCluster(t), protocol.SetParameters("rules_version", "2")
	unapproved := protocoltest.SignLiveAmendment(c.network, 100, change)
	unapproved.Signatures = unapproved.Signatures[:4]
	for expected, amendment := range map[string]*protocol.LiveAmendment{
		"effective_batch is 14, expected at least": protocoltest.SignLiveAmendment(c.network, 14, change),
		"signature count is 4":                     unapproved,
		"shard_count is fixed":                     protocoltest.SignLiveAmendment(c.network, 100, protocol.SetParameters("shard_count", "2")),
	} {
		require.ErrorContains(t, c.relays[node.Matcher(0)].Submit(*amendment), expected)
		c.proposeUnchecked(amendment)
		c.RunFor(time.Second)
	}
	c.requireConfirmedCount(0)
}

func TestTwoMatchersCannotConfirmAnUnorderedAmendment(t *testing.T) {
	c := startCluster(t)
	amendment := protocoltest.SignLiveAmendment(c.network, 100, protocol.SetParameters("rules_version", "2"))
	amendment.Confirmations = protocoltest.SignQuorum(c.network, 0, amendment.ConfirmationDigest(c.network))[:2]
	repeated := *amendment
	repeated.Confirmations = append(repeated.Confirmations, repeated.Confirmations[1])
	for _, id := range c.listNodes()[1:] {
		c.SendMessage(node.Matcher(0), id, node.Message{Kind: node.KindAmendments, Payload: update{1, []protocol.LiveAmendment{*amendment, repeated}}.encode()})
	}
	c.RunFor(time.Second)
	c.requireConfirmedCount(0)
}

func TestAmendmentOfAReplacedKeyNeedsThreeMatchersToSendIt(t *testing.T) {
	c := startCluster(t)
	c.submitChange(node.Matcher(0), 1000, protocol.SetParameters("rules_version", "3"))
	network := c.relays[node.Matcher(0)].config.Network
	replacement := protocol.Member{Name: "new", Key: protocoltest.DeriveKey("replacement", 0).PublicKey(), Address: "new.example:7000"}
	c.submitChange(node.Matcher(0), 2000, network.ProposeMemberChange(node.Matcher(0), replacement))
	c.RunFor(time.Second)

	unordered := protocoltest.SignLiveAmendment(network, 3000, protocol.SetParameters("batch_interval_ms", "50"))
	unordered.Confirmations = protocoltest.SignQuorum(network, 0, unordered.ConfirmationDigest(network))
	for _, sender := range []node.ID{node.Matcher(0), node.Matcher(1), node.Ledger(0)} {
		for _, receiver := range []node.ID{node.Matcher(2), node.Ledger(1)} {
			c.SendMessage(sender, receiver, node.Message{Kind: node.KindAmendments, Payload: update{3, []protocol.LiveAmendment{*unordered}}.encode()})
		}
	}
	c.RunFor(time.Second)
	c.requireConfirmedCount(2)

	c.submitChange(node.Ledger(2), 3000, protocol.SetParameters("batch_interval_ms", "100"))
	c.startNode(node.Ledger(0), memoryfs.New().Root())
	c.RunFor(time.Second)
	c.requireConfirmedCount(3)
}

func TestSubmitRefusesAnAmendmentWhoseSignersAreBeingReplaced(t *testing.T) {
	c := startCluster(t)
	c.submitChange(node.Matcher(0), 1000, protocol.SetParameters("rules_version", "3"))
	relay := c.relays[node.Matcher(0)]
	network := relay.config.Network
	for matcher := range network.MaxFaulty() + 1 {
		replacement := protocol.Member{Name: "new", Key: protocoltest.DeriveKey("replacement", matcher).PublicKey(), Address: "new.example:7000"}
		c.submitChange(node.Matcher(0), uint64(2000+100*matcher), network.ProposeMemberChange(node.Matcher(matcher), replacement))
	}
	amendment := protocoltest.SignLiveAmendment(network, 3000, protocol.SetParameters("batch_interval_ms", "50"))
	require.ErrorIs(t, relay.Submit(*amendment), protocol.ErrRetiredSigners)
	require.NoError(t, amendment.Sign(network, protocoltest.DeriveKey("matcher", 6)))
	require.NoError(t, relay.Submit(*amendment))
}

func TestNodesStopBeforeAnUnknownRulesVersion(t *testing.T) {
	c := startCluster(t)
	// A ledger node that stopped would hold the matchers back before they reach their own limit.
	c.Intercept = func(packet *nodetest.Packet) bool {
		return packet.Kind != node.KindAmendments || packet.To != node.Ledger(1) && packet.To != node.Ledger(2)
	}
	c.proposeUnchecked(protocoltest.SignLiveAmendment(c.network, 40, protocol.SetParameters("rules_version", "99")))
	c.waitForBatch(25)
	for index := range 5 {
		// Without its relay, a matcher runs up to the exact limit.
		relay := c.relays[node.Matcher(index)]
		c.StartNode(relay.config.ID, func(environment *nodetest.Environment) node.Core {
			environment.OnFail = func(err error) { c.failures[relay.config.ID] = err }
			relay.Core = matcher.New(matcher.Config{Genesis: c.genesis, Network: c.network.Clone(), Index: index, Key: relay.config.Key, FS: relay.config.FS}, environment)
			return relay.Core
		})
	}
	c.RunFor(20 * time.Second)
	for _, id := range c.listNodes()[:protocoltest.MatcherCount+1] {
		require.ErrorContains(t, c.failures[id], "batch 40 needs a release after "+protocol.Release, id)
		require.Less(t, c.relays[id].Status().Batch, uint64(40))
	}
	require.EqualValues(t, 38, c.relays[node.Matcher(0)].Status().Batch)
}

func TestMatcherRestoresASnapshotOfAReplacedKeyWithoutItsAmendments(t *testing.T) {
	c, replaced, damaged := startCluster(t), node.Matcher(3), node.Matcher(1)
	c.submitChange(node.Matcher(0), 20, protocol.SetParameters("rules_version", "3"))
	c.keys[replaced] = protocoltest.DeriveKey("replacement", 0)
	replacement := protocol.Member{Name: "new", Key: c.keys[replaced].PublicKey(), Address: "new.example:7000"}
	c.submitChange(node.Matcher(0), 30, c.relays[damaged].config.Network.ProposeMemberChange(replaced, replacement))
	c.waitForBatch(31)
	c.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From == replaced {
			packet.KeyEpoch = 1
		}
		return true
	}
	c.startNode(replaced, memoryfs.New().Root())
	c.waitForBatch(50)
	// Every later certificate then has the signature of the new key.
	c.StopNode(node.Matcher(5))
	c.StopNode(node.Matcher(6))
	c.waitForBatch(90)
	files := c.relays[damaged].config.FS
	require.NoError(t, WriteStored(files, nil))
	c.startNode(damaged, files)
	require.Empty(t, c.failures)
	c.waitForBatch(100)
}

func TestUnreadableAmendmentsAreNotOverwritten(t *testing.T) {
	c, disk, id := startCluster(t), memoryfs.New(), node.Ledger(0)
	c.submitChange(node.Matcher(0), 1000, protocol.SetParameters("rules_version", "2"))
	c.submitChange(node.Matcher(0), 2000, protocol.SetParameters("rules_version", "3"))
	confirmed := c.relays[node.Matcher(0)].ListConfirmed()
	require.NoError(t, WriteStored(disk.Root(), confirmed))
	c.Intercept = func(packet *nodetest.Packet) bool { return packet.To != id }
	disk.UnreadablePrefix = directoryName
	c.startNode(id, disk.Root())
	c.relays[id].HandleMessage(node.Matcher(0), node.Message{Kind: node.KindAmendments, Payload: update{1, confirmed[:1]}.encode()})
	c.RunFor(time.Second)
	require.Len(t, c.relays[id].ListConfirmed(), 1)
	disk.UnreadablePrefix = ""
	c.startNode(id, disk.Root())
	require.Len(t, c.relays[id].ListConfirmed(), 2)
}
