package fragment

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol/bulk"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

type reassemblingCore struct {
	*Fragmenter
	received []node.Message
}

func (*reassemblingCore) Start()                         {}
func (*reassemblingCore) HandleConnection(node.ID, bool) {}
func (*reassemblingCore) Status() node.Status            { return node.Status{} }

func (c *reassemblingCore) HandleMessage(from node.ID, message node.Message) {
	// Every message arrives twice.
	for range 2 {
		if whole, isComplete := c.Reassemble(from, message); isComplete {
			c.received = append(c.received, whole)
		}
	}
}

func startReassembler(cluster *nodetest.Cluster, id node.ID) *reassemblingCore {
	core := &reassemblingCore{}
	cluster.StartNode(id, func(environment *nodetest.Environment) node.Core {
		core.Fragmenter = NewFragmenter(environment, 2)
		return core
	})
	return core
}

func TestInterruptedTransferExpiresAndItsRepetitionArrivesOnce(t *testing.T) {
	cluster := nodetest.NewCluster(t)
	cores := []*reassemblingCore{startReassembler(cluster, node.Ledger(0)), startReassembler(cluster, node.Ledger(1))}
	message := node.Message{Kind: ledgerrpc.KindEntry, Payload: make([]byte, node.MaxPayloadBytes+1)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(message.Payload)
	packetCount := 0
	cluster.Intercept = func(*nodetest.Packet) bool {
		packetCount++
		return packetCount != 2
	}
	for expectedCount := range 2 {
		cores[0].Send(node.Ledger(1), message)
		cluster.RunFor(transferTimeout + time.Second)
		require.Equal(t, expectedCount, len(cores[1].received))
		require.Zero(t, len(cores[0].outgoing)+len(cores[1].incoming))
	}
	require.Equal(t, ledgerrpc.KindEntry, cores[1].received[0].Kind)
	require.True(t, bytes.Equal(message.Payload, cores[1].received[0].Payload))
}

func TestMessageOfAnyLengthArrivesOnceThreeMatchersHaveOfferedIt(t *testing.T) {
	cluster := nodetest.NewCluster(t)
	receiver := startReassembler(cluster, node.Ledger(0))
	part := make([]byte, 1<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(part)
	const partCount = 257
	for _, matcher := range []int{0, 1, 0, 1, 2} {
		require.Zero(t, len(receiver.received)+len(receiver.incoming))
		startReassembler(cluster, node.Matcher(matcher)).SendParts(node.Ledger(0), ledgerrpc.KindEntry, slices.Repeat([][]byte{part}, partCount)...)
		cluster.RunFor(time.Second)
	}
	require.Equal(t, 1, len(receiver.received))
	require.Equal(t, partCount*len(part), len(receiver.received[0].Payload))
	for actual := range slices.Chunk(receiver.received[0].Payload, len(part)) {
		require.True(t, bytes.Equal(part, actual))
	}
}

func TestExpiredOffersVouchForNoTransfer(t *testing.T) {
	cluster := nodetest.NewCluster(t)
	receiver := startReassembler(cluster, node.Ledger(0))
	for matcher := range 4 {
		cluster.SendMessage(node.Matcher(matcher), node.Ledger(0), ledgerrpc.TransferOffer{ID: 1, Kind: ledgerrpc.KindEntry, TotalBytes: 2 * node.MaxPayloadBytes}.Message())
		cluster.RunFor(time.Second)
		require.Empty(t, receiver.incoming)
		cluster.RunFor(offerLifetime / 2)
	}
}

func TestRepeatedRequestGetsNoSecondFragmentAndDoesNotExtendTheTransfer(t *testing.T) {
	cluster := nodetest.NewCluster(t)
	sender, fragmentCount := startReassembler(cluster, node.Ledger(0)), 0
	sender.Send(node.Gateway(0), node.Message{Kind: ledgerrpc.KindExcerpt, Payload: make([]byte, node.MaxPayloadBytes+1)})
	request := node.Message{Kind: ledgerrpc.KindFragment, Payload: bulk.Part{ContentID: sender.outgoing[node.Gateway(0)].ID}.Encode()}
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From == node.Ledger(0) {
			fragmentCount++
		}
		return true
	}
	for range 3 {
		cluster.SendMessage(node.Gateway(0), node.Ledger(0), request)
		cluster.RunFor(transferTimeout / 2)
	}
	require.Equal(t, 1, fragmentCount)
	require.Empty(t, sender.outgoing)
}

func TestLedgerNodesTransferTakesMemoryOnlyAsFragmentsArrive(t *testing.T) {
	const totalBytes = 1 << 30
	receiver, sender := startReassembler(nodetest.NewCluster(t), node.Gateway(0)), node.Ledger(0)
	receiver.Reassemble(sender, ledgerrpc.TransferOffer{ID: 1, Kind: ledgerrpc.KindExcerpt, TotalBytes: totalBytes}.Message())
	download := receiver.incoming[sender].download
	for _, index := range []int{totalBytes/fragmentBytes - 1, 0} {
		require.Zero(t, cap(download.Content()))
		receiver.Reassemble(sender, node.Message{Kind: ledgerrpc.KindFragment, Payload: bulk.Part{ContentID: 1, Index: index, Data: make([]byte, fragmentBytes)}.Encode()})
	}
	require.Equal(t, 4*fragmentBytes, cap(download.Content()))
}
