package governance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// linkedRelay has no link to the first five matchers, as if their keys had been replaced.
type linkedRelay struct{ *Relay }

func hasReplacedKey(id node.ID) bool { return id.Role == node.RoleMatcher && id.Index < 5 }

func (r linkedRelay) HandleConnection(id node.ID, connected bool) {
	if !hasReplacedKey(id) {
		r.Relay.HandleConnection(id, connected)
	}
}

func (r linkedRelay) HandleMessage(from node.ID, message node.Message) {
	if !hasReplacedKey(from) {
		r.Relay.HandleMessage(from, message)
	}
}

func (c *relayCluster) startLinkedRelay(id node.ID, network *protocol.Network) {
	files := memoryfs.New().Root()
	require.NoError(c.t, WriteStored(files, network.LiveAmendments()))
	c.StartNode(id, func(environment *nodetest.Environment) node.Core {
		environment.OnFail = func(err error) { c.failures[id] = err }
		c.relays[id] = NewRelay(environment, Config{Network: protocoltest.NewNetwork(protocoltest.NewGenesis()), ID: id, FS: files}, idleCore{})
		return linkedRelay{c.relays[id]}
	})
	c.RunFor(time.Second)
}

func TestEmptyNodeLearnsAmendmentsAfterARecoveryWithTwoMatchers(t *testing.T) {
	for _, keptCount := range []int{0, maxMessageAmendments + 1} {
		c, kept, empty := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Ledger(0)
		appendAmendments(kept, keptCount)
		recovered := cloneWithRecovery(kept)
		protocoltest.Amend(recovered, 2000, protocol.SetParameters("reveal_window_ms", "170"))
		c.startRelays(recovered, node.Matcher(5), node.Matcher(6), node.Ledger(1), node.Ledger(2))
		c.startLinkedRelay(empty, protocoltest.NewNetwork(protocoltest.NewGenesis()))
		require.Len(t, c.relays[empty].ListConfirmed(), keptCount, "two matchers can hold an abandoned plan")
		c.startRelays(recovered, node.Matcher(0))
		require.Len(t, c.relays[empty].ListConfirmed(), keptCount+2)
	}
}

func TestLedgerNodeVouchesForARecoveryThatHasLostAnAmendment(t *testing.T) {
	c, stale, absent := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Gateway(0)
	recovered := cloneWithRecovery(stale)
	appendAmendments(stale, 2)
	c.startLinkedRelay(absent, stale)
	c.startRelays(recovered, node.Ledger(1), node.Matcher(5), node.Matcher(6))
	require.Empty(t, c.failures)
	c.startRelays(recovered, node.Matcher(0))
	require.ErrorContains(t, c.failures[absent], "a restart discards them")
}

func TestOnlyALedgerNodeVouchesForARecovery(t *testing.T) {
	c, network, id := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Ledger(0)
	c.startRelays(network, id, node.Matcher(0), node.Gateway(0))
	message := encodeMessage(update{1, cloneWithRecovery(network).LiveAmendments()}, updateExtension{areRecoveriesVouched: true})
	c.SendMessage(node.Matcher(0), id, message)
	c.SendMessage(node.Gateway(0), id, message)
	c.RunFor(time.Second)
	require.Empty(t, c.relays[id].ListConfirmed())
}

// clearingCore reports the batch at its pointer.
type clearingCore struct {
	idleCore
	batch *uint64
}

func (c clearingCore) Status() node.Status { return node.Status{Batch: *c.batch} }

func TestMatchersConfirmARecoveryOnceTheyHaveClearedItsResumeBatch(t *testing.T) {
	c, recovered, gateway := newRelayCluster(t), cloneWithRecovery(protocoltest.NewNetwork(protocoltest.NewGenesis())), node.Gateway(0)
	batch := recovered.ListRecoveries()[0].ResumeBatch - 1
	for index := range 3 {
		c.StartNode(node.Matcher(index), func(environment *nodetest.Environment) node.Core {
			config := Config{Network: recovered.Clone(), ID: node.Matcher(index), Key: protocoltest.DeriveKey("matcher", index), FS: memoryfs.New().Root()}
			return NewRelay(environment, config, clearingCore{batch: &batch})
		})
	}
	verifyHistory := func() error {
		return recovered.VerifyHistory(c.relays[gateway].config.Network.HistoryConfirmations.Encode(), 1, recovered, 0)
	}
	c.startRelays(recovered, gateway)
	require.Error(t, verifyHistory())
	batch++
	c.RunFor(time.Second)
	require.NoError(t, verifyHistory())
	c.startRelays(recovered, gateway)
	require.NoError(t, verifyHistory(), "after a restart")
}
