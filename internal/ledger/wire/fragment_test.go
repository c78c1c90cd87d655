package wire

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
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

func TestInterruptedTransferExpiresAndItsRepetitionArrivesOnce(t *testing.T) {
	cluster := nodetest.NewCluster(t)
	var cores [2]reassemblingCore
	for index := range cores {
		cluster.StartNode(node.Ledger(index), func(environment *nodetest.Environment) node.Core {
			cores[index].Fragmenter = NewFragmenter(environment)
			return &cores[index]
		})
	}
	message := node.Message{Kind: KindBundle, Payload: make([]byte, node.MaxPayloadBytes+1)}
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
	require.Equal(t, KindBundle, cores[1].received[0].Kind)
	require.True(t, bytes.Equal(message.Payload, cores[1].received[0].Payload))
}
