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

func startRecordingGate(cluster *nodetest.Cluster, id node.ID, network *protocol.Network) *recordingCore {
	core := &recordingCore{network: network}
	cluster.StartNode(id, func(environment *nodetest.Environment) node.Core {
		return NewGate(NewRelay(environment, Config{Network: network, ID: id, FS: memoryfs.New().Root()}, core))
	})
	return core
}

// The senders have no Gate, so they answer only a probe.
func TestMessageThatPrecedesThePeersAmendmentsWaitsForThem(t *testing.T) {
	for _, keptCount := range []int{0, maxMessageAmendments + 1} {
		c, running, receiver := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Gateway(0)
		appendAmendments(running, keptCount)
		abandoned := cloneWithRecovery(running)
		appendAmendments(running, min(keptCount, 1))
		core := startRecordingGate(c.Cluster, receiver, running.Clone())
		for _, step := range []struct {
			sender        node.ID
			network       *protocol.Network
			expectedCount int
		}{{node.Ledger(2), abandoned, 0}, {node.Ledger(1), running, 1}} {
			c.Intercept = func(packet *nodetest.Packet) bool {
				if packet.Kind == node.KindAmendments && packet.From == step.sender {
					packet.Delay = 10 * time.Second
				}
				return true
			}
			c.startRelays(step.network, step.sender)
			c.SendMessage(step.sender, receiver, node.Message{Kind: node.KindDispute})
			c.RunFor(5 * time.Second)
			require.Empty(t, core.amendmentCounts)
			// Each further maxMessageAmendments take another delayed update.
			c.RunFor(time.Duration(1+keptCount/maxMessageAmendments) * 10 * time.Second)
			require.Len(t, core.amendmentCounts, step.expectedCount)

			c.StopNode(step.sender)
			c.SendMessage(step.sender, receiver, node.Message{Kind: node.KindDispute})
			c.RunFor(time.Second)
			require.Len(t, core.amendmentCounts, step.expectedCount, "a disconnected peer's amendments are unknown")
		}
	}
}

func TestGateRepeatsALostProbeAndBoundsTheHeldMessages(t *testing.T) {
	c, network, sender, receiver := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Ledger(0), node.Gateway(0)
	c.Intercept = func(packet *nodetest.Packet) bool { return packet.Kind != node.KindAmendments }
	core, payload := startRecordingGate(c.Cluster, receiver, network), make([]byte, maxHeldBytes/4)
	c.startRelays(network, sender)
	for range 10 {
		c.SendMessage(sender, receiver, node.Message{Kind: node.KindDispute, Payload: payload})
	}
	c.Intercept = nil
	c.RunFor(2 * probeInterval)
	require.Len(t, core.amendmentCounts, 3)
}

func TestGateNeedsNoRoundTripToAPeerWithAGate(t *testing.T) {
	cluster, network := nodetest.NewCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis())
	core := startRecordingGate(cluster, node.Gateway(0), network)
	startRecordingGate(cluster, node.Ledger(0), network)
	cluster.SendMessage(node.Ledger(0), node.Gateway(0), node.Message{Kind: node.KindDispute})
	cluster.RunFor(nodetest.MessageDelay)
	require.Len(t, core.amendmentCounts, 1)
}

func TestGateOpensForAnUpdateWithAnExtension(t *testing.T) {
	c, network, receiver := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Gateway(0)
	appendAmendments(network, 1)
	c.startRelays(network, node.Matcher(0))
	require.NotNil(t, c.relays[node.Matcher(0)].historyConfirmation)
	core := startRecordingGate(c.Cluster, receiver, network.Clone())
	c.SendMessage(node.Matcher(0), receiver, node.Message{Kind: node.KindDispute})
	c.RunFor(time.Second)
	require.Len(t, core.amendmentCounts, 1)
}
