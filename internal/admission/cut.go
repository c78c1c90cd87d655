package admission

import (
	"sync"

	"kiwara.example/kiwara/internal/merkle"
	"kiwara.example/kiwara/internal/protocol"
)

// Cut is an admitted batch. Header and BuildNotice may be used concurrently with
// everything; calls of the reveal methods must not overlap each other.
type Cut struct {
	Header protocol.CutHeader

	tree     *merkle.Tree
	gateways []protocol.GatewayCut
	verdicts [][]protocol.Verdict
	reveals
}

func newCut(network *protocol.Network, input protocol.BatchInput, gateways []GatewayChunks, verdicts [][]protocol.Verdict) *Cut {
	cut := &Cut{gateways: make([]protocol.GatewayCut, len(gateways)), verdicts: verdicts}
	leaves := make([]protocol.Hash, len(gateways))
	var group sync.WaitGroup
	for i, gateway := range gateways {
		group.Go(func() {
			cut.gateways[i] = protocol.GatewayCut{
				Gateway: uint16(i), Head: gateway.Head, ChunkCount: uint32(len(gateway.Chunks)),
				EnvelopeCount: uint32(len(verdicts[i])), Root: computeGatewayRoot(network, gateway.Chunks, verdicts[i]),
			}
			leaves[i] = cut.gateways[i].GatewayLeaf(network)
		})
	}
	cut.input = input
	group.Wait()
	cut.tree = merkle.NewTree(leaves)
	cut.Header = protocol.CutHeader{Batch: input.Batch, TimeMS: input.TimeMS, Root: cut.tree.Root()}
	return cut
}

func computeGatewayRoot(network *protocol.Network, chunks []*CheckedChunk, verdicts []protocol.Verdict) protocol.Hash {
	leaves := make([]protocol.Hash, 0, len(verdicts))
	for _, chunk := range chunks {
		for _, id := range chunk.digests {
			leaves = append(leaves, protocol.CutLeaf(network, id, verdicts[len(leaves)]))
		}
	}
	return merkle.NewTree(leaves).Root()
}

// BuildNotice returns what gateway needs to acknowledge its envelopes.
// signatures must certify Header.
func (c *Cut) BuildNotice(gateway int, signatures protocol.Signatures) *protocol.CutNotice {
	return &protocol.CutNotice{
		GatewayProof: protocol.GatewayProof{
			Certificate: protocol.CutCertificate{Header: c.Header, Signatures: signatures},
			Cut:         c.gateways[gateway], GatewayCount: uint16(len(c.gateways)), Path: c.tree.Prove(gateway),
		},
		Verdicts: c.verdicts[gateway],
	}
}
