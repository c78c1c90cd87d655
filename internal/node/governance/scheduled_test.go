package governance

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// maxLeadBatches is the default window and the minimum lead of the test network.
const maxLeadBatches = 1500 + 13

var feeChange = protocol.SetParameters("withholding_fee_per_slot", "7")

func (c *testCluster) scheduleChange(id node.ID, effectiveBatch uint64, change protocol.Change) *protocol.LiveAmendment {
	c.t.Helper()
	relay := c.relays[id]
	amendment := protocoltest.SignLiveAmendment(relay.config.Network, effectiveBatch, change)
	require.NoError(c.t, relay.Submit(*amendment))
	require.True(c.t, c.RunUntil(30*time.Second, func() bool {
		for _, scheduled := range relay.ListScheduled() {
			if scheduled.IsDurable && scheduled.Amendment.HasSameContent(amendment) {
				return true
			}
		}
		return false
	}))
	return amendment
}

func (c *testCluster) requireScheduledCount(expected int) {
	c.t.Helper()
	for id, relay := range c.relays {
		require.Len(c.t, relay.ListScheduled(), expected, id)
	}
}

func (c *testCluster) restartAllNodes() {
	for _, id := range c.listNodes() {
		c.startNode(id, c.relays[id].config.FS)
	}
}

func TestScheduledUpdateFixture(t *testing.T) {
	amendment := protocoltest.SignLiveAmendment(protocoltest.NewFixtureNetwork(), 500, feeChange)
	content := scheduledUpdate{protocol.Hash{1}, []protocol.Hash{{2}}, []protocol.LiveAmendment{*amendment}}.encode()
	fixture.CheckBytes(t, "scheduled_update", content)
	decoded, err := decodeScheduledUpdate(content, 1)
	require.NoError(t, err)
	require.Equal(t, content, decoded.encode())
}

func TestScheduledAmendmentOutlastsRestartsAndEntersAtItsEntryBatch(t *testing.T) {
	const entryBatch = 150
	c, random := startClusterWithWindow(t, 0), rand.New(rand.NewPCG(1, 1))
	c.Intercept = func(packet *nodetest.Packet) bool {
		return packet.Kind != node.KindScheduledAmendments || random.IntN(2) == 0
	}
	c.scheduleChange(node.Ledger(1), entryBatch+maxLeadBatches, feeChange)
	c.Intercept = nil
	c.restartAllNodes()
	c.RunFor(3 * time.Second)
	c.requireScheduledCount(1)

	messageCount := 0
	c.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == node.KindScheduledAmendments {
			messageCount++
		}
		return true
	}
	c.waitForBatch(entryBatch - 1)
	require.Zero(t, messageCount, "nothing is sent once every peer has stored it")
	c.requireConfirmedCount(0)
	c.waitForBatch(entryBatch + 5)
	c.requireConfirmedCount(1)
	c.requireScheduledCount(0)
}

func TestScheduledAmendmentIsNotDurableOnFMatchers(t *testing.T) {
	c, relayID := startClusterWithWindow(t, 0), node.Ledger(0)
	c.Intercept = func(packet *nodetest.Packet) bool {
		return packet.Kind != node.KindScheduledAmendments || packet.To.Role != node.RoleMatcher || packet.To.Index < c.network.MaxFaulty()
	}
	require.NoError(t, c.relays[relayID].Submit(*protocoltest.SignLiveAmendment(c.network, 100_000, feeChange)))
	c.RunFor(3 * time.Second)
	require.False(t, c.relays[relayID].ListScheduled()[0].IsDurable)
	c.Intercept = nil
	c.RunFor(2 * time.Second)
	require.True(t, c.relays[relayID].ListScheduled()[0].IsDurable)
}

// Bug 1230: the first amendment blocked every other until its batch.
func TestEarlierAmendmentVoidsAScheduledOne(t *testing.T) {
	const entryBatch = 60
	c, absent := startClusterWithWindow(t, 0), node.Matcher(6)
	voided := c.scheduleChange(node.Matcher(0), entryBatch+maxLeadBatches, feeChange)
	c.RunFor(time.Second)
	c.StopNode(absent)
	c.submitChange(node.Ledger(2), 40, c.network.NewEmptyChange())
	c.restartAllNodes()
	c.waitForBatch(entryBatch + 10)
	c.requireConfirmedCount(1)
	c.requireScheduledCount(0)
	require.ErrorContains(t, c.relays[absent].Submit(*voided), "sequence is 1, expected 2")
	amended := c.relays[absent].config.Network
	require.Equal(t, *c.network.ParametersAt(0), *amended.ParametersAt(voided.EffectiveBatch))
}

func TestEarliestOfSeveralScheduledAmendmentsEnters(t *testing.T) {
	c := startClusterWithWindow(t, 0)
	for index := range maxScheduledCount {
		c.scheduleChange(node.Matcher(index%protocoltest.MatcherCount), uint64(107-index)+maxLeadBatches, protocol.SetParameters("withholding_fee_per_slot", strconv.Itoa(index)))
	}
	c.RunFor(2 * time.Second)
	require.ErrorContains(t, c.relays[node.Matcher(0)].Submit(*protocoltest.SignLiveAmendment(c.network, 100_000, feeChange)), "scheduled already")
	c.waitForBatch(120)
	c.requireConfirmedCount(1)
	require.EqualValues(t, 100+maxLeadBatches, c.relays[node.Ledger(0)].ListConfirmed()[0].EffectiveBatch)
}

func TestInvalidScheduledAmendmentsAreRefused(t *testing.T) {
	c := startClusterWithWindow(t, 0)
	valid := *protocoltest.SignLiveAmendment(c.network, 100_000, feeChange)
	undersigned := valid
	undersigned.Signatures = valid.Signatures[1:]
	for _, sent := range []scheduledUpdate{
		{amendments: []protocol.LiveAmendment{undersigned}},
		{amendments: []protocol.LiveAmendment{*protocoltest.SignLiveAmendment(c.network, 100_000, protocol.SetParameters("shard_count", "2"))}},
		{amendments: []protocol.LiveAmendment{*protocoltest.SignLiveAmendment(c.network, 3, feeChange)}},
		{predecessor: protocol.Hash{1}, amendments: []protocol.LiveAmendment{valid}},
	} {
		c.SendMessage(node.Matcher(1), node.Matcher(0), node.Message{Kind: node.KindScheduledAmendments, Payload: sent.encode()})
	}
	c.proposeUnchecked(&valid)
	c.RunFor(2 * time.Second)
	c.requireScheduledCount(0)
	c.requireConfirmedCount(0)
}

func TestBlockCannotCarryAnAmendmentBeforeItsEntryBatch(t *testing.T) {
	for _, rules := range []protocol.RulesVersion{protocol.Rules4, protocol.Rules5} {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.RulesVersion = rules
		network := protocoltest.NewNetwork(genesis)
		amendment := protocoltest.SignLiveAmendment(network, 100+maxLeadBatches, feeChange)
		require.NoError(t, sequencer.State{CutBatch: 100}.CheckAmendment(network, amendment))
		err := sequencer.State{CutBatch: 99}.CheckAmendment(network, amendment)
		require.Equal(t, rules == protocol.Rules5, err != nil, "the blocks of rules %d: %v", rules, err)
	}
}
