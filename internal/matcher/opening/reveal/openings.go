package reveal

import (
	"sort"
	"sync"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// noCommitment is the commitment index of a reveal that opens no commitment.
const noCommitment = -1

// batchOpenings matches the reveals of one batch with its commitments. Calls must not overlap unless they say so.
type batchOpenings struct {
	cut *verdict.Cut
	// commitments holds the admitted envelopes in (trader, nonce) order. Those of
	// trader t are commitments[traderOffsets[t]:traderOffsets[t+1]].
	commitments   []commitment
	traderOffsets []int32
	// openings holds, for each chunk seen so far, the commitment index of each reveal.
	openings      map[*verdict.CheckedChunk][]int32
	answeredCount int
	pending       pendingOpenings
	// These fields belong to the goroutine that builds the input. They hold commitment indexes.
	provisionalEvidence, provisionalExcuses []int32
}

// pendingOpenings passes the observed chunks to the goroutine that builds the input. Observing
// writes nothing to the input, so it may overlap the use of a provisional one.
type pendingOpenings struct {
	mutex  sync.Mutex
	chunks []openedChunk
}

type openedChunk struct {
	reveals           []protocol.Reveal
	commitmentIndexes []int32
	// evidenceIndexes lists the commitments of the chunk's gateway that it names without opening them.
	evidenceIndexes []int32
}

func (p *pendingOpenings) addChunk(chunk openedChunk) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chunks = append(p.chunks, chunk)
}

func (p *pendingOpenings) takeChunks() (chunks []openedChunk) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	chunks, p.chunks = p.chunks, nil
	return chunks
}

type commitment struct {
	nonce         uint64
	envelopeIndex int32
	// openingCount is the number of reveals in openings that open the commitment.
	openingCount int32
	isAnswered   bool
	// hasEvidence is set by excuseMisses.
	hasEvidence bool
}

// indexCommitments runs on first use, which keeps it off the path to the acknowledgment.
func (b *batchOpenings) indexCommitments() {
	if b.openings != nil {
		return
	}
	b.openings, b.commitments = map[*verdict.CheckedChunk][]int32{}, make([]commitment, 0, len(b.cut.Input.Envelopes))
	for i := range b.cut.Input.Envelopes {
		if envelope := &b.cut.Input.Envelopes[i]; envelope.Verdict == protocol.VerdictAdmitted {
			for len(b.traderOffsets) <= int(envelope.Trader) {
				b.traderOffsets = append(b.traderOffsets, int32(len(b.commitments)))
			}
			b.commitments = append(b.commitments, commitment{nonce: envelope.Nonce, envelopeIndex: int32(i)})
		}
	}
	b.traderOffsets = append(b.traderOffsets, int32(len(b.commitments)))
}

// getCommitments returns the commitments of trader, and the index of the first.
func (b *batchOpenings) getCommitments(trader protocol.TraderID) (commitments []commitment, offset int32) {
	if int(trader) >= len(b.traderOffsets)-1 {
		return nil, 0
	}
	return b.commitments[b.traderOffsets[trader]:b.traderOffsets[trader+1]], b.traderOffsets[trader]
}

func (b *batchOpenings) prefetchCommitments(chunkReveals []protocol.Reveal) {
	for i := range chunkReveals {
		if commitments, _ := b.getCommitments(chunkReveals[i].Trader); len(commitments) > 0 {
			memory.Prefetch(&commitments[len(commitments)/2])
		}
	}
}

// findCommitment first tries the commitment after previous, because a trader usually reveals in nonce order.
func (b *batchOpenings) findCommitment(reveal *protocol.Reveal, previous int32) int32 {
	commitments, offset := b.getCommitments(reveal.Trader)
	if next := int(previous + 1 - offset); next >= 0 && next < len(commitments) && commitments[next].nonce == reveal.Nonce {
		return previous + 1
	}
	index := sort.Search(len(commitments), func(i int) bool { return commitments[i].nonce >= reveal.Nonce })
	if index == len(commitments) || commitments[index].nonce != reveal.Nonce {
		return noCommitment
	}
	return offset + int32(index)
}

func (b *batchOpenings) getEnvelope(commitmentIndex int32) *protocol.BatchEnvelope {
	return &b.cut.Input.Envelopes[b.commitments[commitmentIndex].envelopeIndex]
}

// getGateway returns the gateway that carried a commitment.
func (b *batchOpenings) getGateway(commitmentIndex int32) uint16 {
	return uint16(b.cut.Sources[b.commitments[commitmentIndex].envelopeIndex].Gateway)
}

// observeReveals finds the commitments that a reveal chunk opens. It does the work
// of buildInput in advance, while the reveal window is open.
func (b *batchOpenings) observeReveals(chunk *verdict.CheckedChunk) {
	if b.indexCommitments(); b.openings[chunk] != nil {
		return
	}
	indexes := make([]int32, len(chunk.Reveals))
	b.prefetchCommitments(chunk.Reveals)
	for i := range chunk.Reveals {
		if indexes[i] = b.findCommitment(&chunk.Reveals[i], indexes[max(0, i-1)]); indexes[i] != noCommitment {
			memory.Prefetch(&b.getEnvelope(indexes[i]).Commitment)
		}
	}
	var evidenceIndexes []int32
	for i, index := range indexes {
		if index != noCommitment && !b.tryOpen(index, chunk, i) {
			if indexes[i] = noCommitment; b.getGateway(index) == chunk.Gateway {
				evidenceIndexes = append(evidenceIndexes, index)
			}
		}
	}
	b.openings[chunk] = indexes
	b.pending.addChunk(openedChunk{chunk.Reveals, indexes, evidenceIndexes})
}

// tryOpen counts a reveal that names a commitment, and reports whether it opens it.
func (b *batchOpenings) tryOpen(commitmentIndex int32, chunk *verdict.CheckedChunk, revealIndex int) bool {
	commitment, envelope := &b.commitments[commitmentIndex], b.getEnvelope(commitmentIndex)
	isValid := envelope.Commitment == chunk.Digests[revealIndex]
	if !commitment.isAnswered && (isValid || isFinalWrongOpening(b.cut.Sources[commitment.envelopeIndex], chunk, revealIndex)) {
		commitment.isAnswered = true
		b.answeredCount++
	}
	if isValid {
		commitment.openingCount++
	}
	return isValid
}

// isFinalWrongOpening is false for a miss attestation, after which a reveal may still arrive in time.
func isFinalWrongOpening(source verdict.Source, chunk *verdict.CheckedChunk, revealIndex int) bool {
	return uint16(source.Gateway) == chunk.Gateway && !source.HasSeveralGateways && len(chunk.Reveals[revealIndex].Body) > 0
}

// retractReveals undoes the openings of observeReveals. Every opening of a commitment has the
// same body, so one that another chunk opens keeps the one that it has.
func (b *batchOpenings) retractReveals(chunk *verdict.CheckedChunk) {
	for _, index := range b.openings[chunk] {
		if index == noCommitment {
			continue
		}
		if b.commitments[index].openingCount--; b.commitments[index].openingCount == 0 {
			b.getEnvelope(index).Revealed, b.getEnvelope(index).Body = false, nil
		}
	}
	delete(b.openings, chunk)
}

// isFullyRevealed reports whether the observed chunks answer for every commitment, so
// that the batch may close before its reveal window ends. A wrong opening is an
// answer only from the one gateway that carried the envelope, which takes reveals
// from the authenticated trader alone and is trusted for their delivery.
func (b *batchOpenings) isFullyRevealed() bool {
	b.indexCommitments()
	return b.answeredCount == len(b.commitments)
}

// buildProvisionalInput returns the input of clearing if the close marker were to hold
// exactly the observed chunks. Later calls and buildInput update and return the same
// input. It may overlap observeReveals and isFullyRevealed.
func (b *batchOpenings) buildProvisionalInput() *protocol.BatchInput {
	for _, chunk := range b.pending.takeChunks() {
		b.provisionalEvidence = append(b.provisionalEvidence, chunk.evidenceIndexes...)
		for i, index := range chunk.commitmentIndexes {
			if index != noCommitment {
				envelope := b.getEnvelope(index)
				envelope.Revealed, envelope.Body = true, chunk.reveals[i].Body
			}
		}
	}
	return &b.cut.Input
}

// buildInput returns the input of clearing, given exactly the reveal chunks of
// the finalized close marker, in any order. Observed chunks that are not among
// them have no effect. The input aliases the chunks.
func (b *batchOpenings) buildInput(chunks []*verdict.CheckedChunk) *protocol.BatchInput {
	isFinalized := make(map[*verdict.CheckedChunk]bool, len(chunks))
	for _, chunk := range chunks {
		isFinalized[chunk] = true
		b.observeReveals(chunk)
	}
	input := b.buildProvisionalInput()
	b.excuseProvisionally(gatewaySet{})
	for chunk := range b.openings {
		if !isFinalized[chunk] {
			b.retractReveals(chunk)
		}
	}
	return input
}
