package verdict

import (
	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
)

// Source locates an authenticated copy of an envelope in Cut.Chunks.
type Source struct {
	ChunkIndex    uint32
	EnvelopeIndex uint16
	// Gateway is the lowest of the gateways that included an authenticated copy.
	Gateway            uint8
	HasSeveralGateways bool
}

// Cut is a batch with its verdicts. Header and BuildNotice may be used concurrently with everything.
type Cut struct {
	Header protocol.CutHeader
	// Chunks holds the commit chunks of every gateway.
	Chunks []*CheckedChunk
	// Input lacks the bodies, which the opening stage adds. It is complete after State.BuildInput.
	Input protocol.BatchInput
	// Sources has one element per envelope of Input.
	Sources []Source

	tree     *merkle.Tree
	gateways []protocol.GatewayCut
	verdicts [][]protocol.Verdict
}

func newCut(network *protocol.Network, input protocol.BatchInput, gateways []GatewayChunks, verdicts [][]protocol.Verdict) *Cut {
	cut := &Cut{Input: input, gateways: make([]protocol.GatewayCut, len(gateways)), verdicts: verdicts}
	leaves := make([]protocol.Hash, len(gateways))
	for i, subtreeRoots := range computeSubtreeRoots(network, gateways, verdicts) {
		cut.gateways[i] = protocol.GatewayCut{
			Gateway: uint16(i), Head: gateways[i].Head, ChunkCount: uint32(len(gateways[i].Chunks)),
			EnvelopeCount: uint32(len(verdicts[i])), Root: merkle.ReduceToRoot(subtreeRoots),
		}
		cut.Chunks = append(cut.Chunks, gateways[i].Chunks...)
		leaves[i] = cut.gateways[i].GatewayLeaf(network)
	}
	cut.tree = merkle.NewTree(leaves)
	cut.Header = protocol.CutHeader{Batch: input.Batch, TimeMS: input.TimeMS, Root: cut.tree.Root()}
	return cut
}

// computeSubtreeRoots hashes each gateway's leaves, in parallel, up to the level
// of its tree at which a node covers taskEnvelopes.
func computeSubtreeRoots(network *protocol.Network, gateways []GatewayChunks, verdicts [][]protocol.Verdict) [][]protocol.Hash {
	roots := make([][]protocol.Hash, len(gateways))
	var tasks []func()
	var totalCount int
	for gateway := range gateways {
		ids := make([]protocol.Hash, 0, len(verdicts[gateway]))
		for _, chunk := range gateways[gateway].Chunks {
			ids = append(ids, chunk.Digests...)
		}
		totalCount += len(ids)
		roots[gateway] = make([]protocol.Hash, (len(ids)+taskEnvelopes-1)/taskEnvelopes)
		for index := range roots[gateway] {
			start, end := index*taskEnvelopes, min((index+1)*taskEnvelopes, len(ids))
			tasks = append(tasks, func() { roots[gateway][index] = hashSubtree(network, ids[start:end], verdicts[gateway][start:end]) })
		}
	}
	runTasks(tasks, totalCount)
	return roots
}

// hashSubtree replaces ids with their leaves and returns the root over them.
func hashSubtree(network *protocol.Network, ids []protocol.Hash, verdicts []protocol.Verdict) protocol.Hash {
	protocol.ReplaceWithCutLeaves(network, ids, verdicts)
	return merkle.ReduceToRoot(ids)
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
