package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestProbeFormat(t *testing.T) {
	probe := Probe{SentAtUS: 1, IsReply: true, DistanceUS: 30_000}
	encoded := probe.Append(nil)
	fixture.CheckBytes(t, "probe", encoded)
	decoded, err := decodeProbe(encoded)
	require.NoError(t, err)
	require.Equal(t, probe, decoded)
	_, err = decodeProbe(encoded[:len(encoded)-1])
	require.Error(t, err)
}

// clockEnvironment discards what is sent.
type clockEnvironment struct {
	node.Environment
	now time.Duration
}

func (e *clockEnvironment) Now() time.Duration       { return e.now }
func (*clockEnvironment) Send(node.ID, node.Message) {}
func (*clockEnvironment) Metrics() node.Metrics      { return &nodetest.Environment{} }

func TestOnlyTheFirstReplyToTheLastProbeIsASample(t *testing.T) {
	environment, network := &clockEnvironment{}, protocoltest.NewNetwork(protocoltest.NewGenesis())
	meter := newDistanceMeter(environment, network, peers.NewGroup(environment, 0, len(network.Matchers)))
	receiveReply := func(sentAtUS uint32) {
		environment.now += 10 * time.Millisecond
		require.NoError(t, meter.handleProbe(1, Probe{SentAtUS: sentAtUS, IsReply: true}.Append(nil)))
	}
	receiveReply(0)
	meter.sendDueProbes(1)
	receiveReply(19_999)
	require.Empty(t, meter.links[1].roundTripsUS)
	receiveReply(10_000)
	receiveReply(10_000)
	require.Equal(t, []uint32{20_000}, meter.links[1].roundTripsUS)
}
