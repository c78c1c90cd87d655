package verdict

import (
	"sync"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// prefetchDistance is the number of envelopes whose cache misses overlap.
const prefetchDistance = 12

// Source locates an authenticated copy of an envelope in Cut.Chunks.
type Source struct {
	ChunkIndex    uint32
	EnvelopeIndex uint16
	// QuotaSlots and Verdict are those of the protocol.BatchEnvelope.
	QuotaSlots uint16
	Verdict    protocol.VerdictCode
	// Gateway is the lowest of the gateways that included an authenticated copy.
	Gateway            uint8
	HasSeveralGateways bool
}

// Cut is a batch with its verdicts. Only Input changes, so the rest may be used concurrently with everything.
type Cut struct {
	Header protocol.CutHeader
	// Chunks holds the commit chunks of every gateway.
	Chunks []*CheckedChunk
	// Sources has one element per envelope of Input.
	Sources []Source
	// Input gets its envelopes from BuildInput or FillInput, and their bodies from the opening stage.
	Input         protocol.BatchInput
	allocateInput sync.Once

	tree     *merkle.Tree
	gateways []protocol.GatewayCut
	// verdicts is indexed by gateway, and chunkVerdicts holds the same memory by chunk.
	verdicts, chunkVerdicts [][]protocol.Verdict
}

// newCut returns a cut whose verdicts are zero, and which has no Sources and no tree.
func newCut(input protocol.BatchInput, gateways []GatewayChunks) *Cut {
	cut := &Cut{Input: input, gateways: make([]protocol.GatewayCut, len(gateways)), verdicts: make([][]protocol.Verdict, len(gateways))}
	for i := range gateways {
		cut.verdicts[i] = make([]protocol.Verdict, gateways[i].countEnvelopes())
		cut.gateways[i] = protocol.GatewayCut{
			Gateway: uint16(i), Head: gateways[i].Head, ChunkCount: uint32(len(gateways[i].Chunks)), EnvelopeCount: uint32(len(cut.verdicts[i])),
		}
		remaining := cut.verdicts[i]
		for _, chunk := range gateways[i].Chunks {
			cut.Chunks = append(cut.Chunks, chunk)
			cut.chunkVerdicts = append(cut.chunkVerdicts, remaining[:len(chunk.Envelopes)])
			remaining = remaining[len(chunk.Envelopes):]
		}
	}
	return cut
}

// GetEnvelope returns the copy at source.
func (c *Cut) GetEnvelope(source Source) *protocol.Envelope {
	return &c.Chunks[source.ChunkIndex].Envelopes[source.EnvelopeIndex]
}

func (c *Cut) getID(source Source) *protocol.Hash {
	return &c.Chunks[source.ChunkIndex].Digests[source.EnvelopeIndex]
}

func (c *Cut) getVerdict(source Source) *protocol.Verdict {
	return &c.chunkVerdicts[source.ChunkIndex][source.EnvelopeIndex]
}

func (c *Cut) countCopies() (count int) {
	for _, verdicts := range c.verdicts {
		count += len(verdicts)
	}
	return count
}

// AllocateInput does the serial part of FillInput in advance. It is safe for concurrent use.
func (c *Cut) AllocateInput() {
	c.allocateInput.Do(func() { c.Input.Envelopes = make([]protocol.BatchEnvelope, len(c.Sources)) })
}

// FillInput sets and returns Input.Envelopes[start:end]. Calls for disjoint ranges may be concurrent.
func (c *Cut) FillInput(start, end int) []protocol.BatchEnvelope {
	c.AllocateInput()
	sources, inputs := c.Sources[start:end], c.Input.Envelopes[start:end]
	for _, source := range sources[:min(prefetchDistance, len(sources))] {
		c.prefetchEnvelope(source)
	}
	for i, source := range sources {
		c.prefetchEnvelope(sources[min(i+prefetchDistance, len(sources)-1)])
		envelope, input := c.GetEnvelope(source), &inputs[i]
		input.Trader, input.SizeClass, input.CancelOnly, input.Nonce = envelope.Trader, envelope.SizeClass, envelope.CancelOnly, envelope.Nonce
		input.Verdict, input.QuotaSlots, input.ID = source.Verdict, source.QuotaSlots, *c.getID(source)
		input.Key, input.Commitment = envelope.Key, envelope.Commitment
	}
	return inputs
}

func (c *Cut) prefetchEnvelope(source Source) {
	memory.PrefetchValue(c.GetEnvelope(source))
	memory.Prefetch(c.getID(source))
}

// BuildInput is FillInput for every envelope.
func (c *Cut) BuildInput() {
	parallel.High.Run((len(c.Sources)+taskEnvelopes-1)/taskEnvelopes, parallel.CountWorkers(), func(task int) {
		c.FillInput(task*taskEnvelopes, min((task+1)*taskEnvelopes, len(c.Sources)))
	})
}

// buildTree sets the roots, once the verdicts are complete.
func (c *Cut) buildTree(network *protocol.Network) {
	leaves := make([]protocol.Hash, len(c.gateways))
	for i, subtreeRoots := range c.computeSubtreeRoots(network) {
		c.gateways[i].Root = merkle.ReduceToRoot(subtreeRoots)
		leaves[i] = c.gateways[i].GatewayLeaf(network)
	}
	c.tree = merkle.NewTree(leaves)
	c.Header.Root = c.tree.Root()
}

// computeSubtreeRoots hashes each gateway's leaves, in parallel, up to the level
// of its tree at which a node covers taskEnvelopes.
func (c *Cut) computeSubtreeRoots(network *protocol.Network) [][]protocol.Hash {
	roots, remaining := make([][]protocol.Hash, len(c.gateways)), c.Chunks
	var tasks []func()
	for gateway, verdicts := range c.verdicts {
		chunks := remaining[:c.gateways[gateway].ChunkCount]
		remaining = remaining[len(chunks):]
		roots[gateway] = make([]protocol.Hash, (len(verdicts)+taskEnvelopes-1)/taskEnvelopes)
		for index := range roots[gateway] {
			start, end := index*taskEnvelopes, min((index+1)*taskEnvelopes, len(verdicts))
			tasks = append(tasks, func() { roots[gateway][index] = hashSubtree(network, chunks, start, verdicts[start:end]) })
		}
	}
	runTasks(tasks, c.countCopies())
	return roots
}

var leafBuffers = sync.Pool{New: func() any { return new([taskEnvelopes]protocol.Hash) }}

// hashSubtree returns the root over the leaves of the envelopes of chunks from offset, which have verdicts.
func hashSubtree(network *protocol.Network, chunks []*CheckedChunk, offset int, verdicts []protocol.Verdict) protocol.Hash {
	buffer := leafBuffers.Get().(*[taskEnvelopes]protocol.Hash)
	defer leafBuffers.Put(buffer)
	leaves := buffer[:len(verdicts)]
	for unfilled := leaves; len(unfilled) > 0; chunks = chunks[1:] {
		skippedCount := min(offset, len(chunks[0].Digests))
		unfilled = unfilled[copy(unfilled, chunks[0].Digests[skippedCount:]):]
		offset -= skippedCount
	}
	protocol.ReplaceWithCutLeaves(network, leaves, verdicts)
	return merkle.ReduceToRoot(leaves)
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
