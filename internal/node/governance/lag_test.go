package governance

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// recordingCore notes how many live amendments its network has at each message.
type recordingCore struct {
	network         *protocol.Network
	amendmentCounts []int
}

func (*recordingCore) Start()                         {}
func (*recordingCore) HandleConnection(node.ID, bool) {}
func (*recordingCore) Status() node.Status            { return node.Status{} }
func (c *recordingCore) HandleMessage(node.ID, node.Message) {
	c.amendmentCounts = append(c.amendmentCounts, len(c.network.LiveAmendments()))
}

func startRecordingRelay(cluster *nodetest.Cluster, id node.ID, network *protocol.Network) *recordingCore {
	core := &recordingCore{network: network}
	cluster.StartNode(id, func(environment *nodetest.Environment) node.Core {
		return NewRelay(environment, Config{Network: network, ID: id, Key: protocoltest.DeriveKey(id.Role.String(), id.Index), FS: memoryfs.New().Root()}, core)
	})
	return core
}

// A core that lacks the replacement of a key would take the peer's certificates for forgeries, and suspend it.
func TestCoreGetsNoMessageOfAPeerWhoseAmendmentsAreOnTheirWay(t *testing.T) {
	const amendmentCount = 3 * maxMessageAmendments
	cluster, network := nodetest.NewCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis())
	lagging := network.Clone()
	for index := range amendmentCount {
		protocoltest.Amend(network, uint64(100+index), protocol.SetParameters("batch_interval_ms", fmt.Sprint(300+index)))
	}
	startRecordingRelay(cluster, node.Matcher(0), network)
	cluster.RunFor(time.Second)
	core := startRecordingRelay(cluster, node.Ledger(0), lagging)
	for range 100 {
		cluster.SendMessage(node.Matcher(0), node.Ledger(0), node.Message{Kind: node.KindDispute})
		cluster.RunFor(10 * time.Millisecond)
	}
	require.NotEmpty(t, core.amendmentCounts)
	require.Equal(t, amendmentCount, core.amendmentCounts[0])
}

func TestPeerThatNeverSendsItsAmendmentsIsHeardAgain(t *testing.T) {
	cluster, network := nodetest.NewCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis())
	startRecordingRelay(cluster, node.Matcher(0), network.Clone())
	core := startRecordingRelay(cluster, node.Ledger(0), network)
	cluster.SendMessage(node.Matcher(0), node.Ledger(0), node.Message{Kind: node.KindAmendments, Payload: update{confirmedCount: 1}.encode()})
	cluster.RunFor(2 * time.Second)
	cluster.SendMessage(node.Matcher(0), node.Ledger(0), node.Message{Kind: node.KindDispute})
	cluster.RunFor(time.Second)
	require.Len(t, core.amendmentCounts, 1)
}

// An absent node has links only to the matchers whose keys it knows.
func TestAbsentNodeLearnsARotationOfMatcherKeysFromALedgerNode(t *testing.T) {
	const keyCount = 5
	c, stale, absent := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Gateway(1)
	rotated := stale.Clone()
	for index := range keyCount {
		replacement := protocol.Member{Name: fmt.Sprint("new", index), Key: protocoltest.DeriveKey("replacement", index).PublicKey(), Address: fmt.Sprintf("new%d.example:7000", index)}
		protocoltest.Amend(rotated, uint64(200+20*index), rotated.ProposeMemberChange(node.Matcher(index), replacement))
	}
	c.startRelays(stale, absent)
	c.startRelays(rotated, node.Matcher(5), node.Matcher(6), node.Gateway(0))
	require.Len(t, c.relays[absent].ListConfirmed(), 1, "matchers and gateways may be faulty")
	c.startRelays(rotated, node.Ledger(0))
	require.Len(t, c.relays[absent].ListConfirmed(), keyCount)
}
