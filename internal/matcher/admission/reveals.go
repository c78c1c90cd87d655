package admission

import (
	"sort"
	"sync"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// noMember is the member index of a reveal that opens no member.
const noMember = -1

// carrier is 1 plus the index of the gateway that included an envelope, or severalCarriers.
type carrier uint16

const severalCarriers carrier = protocol.MaxGateways + 1

func getCarrier(chunk *CheckedChunk) carrier { return carrier(chunk.Gateway + 1) }

// addCopy notes another copy of the envelope.
func (c *carrier) addCopy(other carrier) {
	if *c != other {
		*c = severalCarriers
	}
}

// reveals matches the reveals of one batch with its members.
type reveals struct {
	input protocol.BatchInput
	// carriers has one element per envelope of input.
	carriers []carrier
	// members holds the admitted envelopes in (trader, nonce) order. Those of
	// trader t are members[traderOffsets[t]:traderOffsets[t+1]].
	members       []member
	traderOffsets []int32
	// openings holds, for each chunk seen so far, the member index of each reveal.
	openings      map[*CheckedChunk][]int32
	answeredCount int
	pending       *pendingOpenings
}

// pendingOpenings passes the observed chunks to the goroutine that builds the input. Observing
// writes nothing to the input, so it may overlap the use of a provisional one.
type pendingOpenings struct {
	mutex  sync.Mutex
	chunks []openedChunk
}

type openedChunk struct {
	reveals       []protocol.Reveal
	memberIndexes []int32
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

type member struct {
	nonce         uint64
	envelopeIndex int32
	// openingCount is the number of reveals in openings that open the member.
	openingCount int32
	isAnswered   bool
}

// indexMembers runs on first use, which keeps it off the path to the acknowledgment.
func (r *reveals) indexMembers() {
	if r.openings != nil {
		return
	}
	r.openings, r.members = map[*CheckedChunk][]int32{}, make([]member, 0, len(r.input.Envelopes))
	for i := range r.input.Envelopes {
		if envelope := &r.input.Envelopes[i]; envelope.Verdict == protocol.VerdictAdmitted {
			for len(r.traderOffsets) <= int(envelope.Trader) {
				r.traderOffsets = append(r.traderOffsets, int32(len(r.members)))
			}
			r.members = append(r.members, member{nonce: envelope.Nonce, envelopeIndex: int32(i)})
		}
	}
	r.traderOffsets = append(r.traderOffsets, int32(len(r.members)))
}

// getMembers returns the members of trader, and the index of the first.
func (r *reveals) getMembers(trader protocol.TraderID) (members []member, offset int32) {
	if int(trader) >= len(r.traderOffsets)-1 {
		return nil, 0
	}
	return r.members[r.traderOffsets[trader]:r.traderOffsets[trader+1]], r.traderOffsets[trader]
}

func (r *reveals) prefetchMembers(chunkReveals []protocol.Reveal) {
	for i := range chunkReveals {
		if members, _ := r.getMembers(chunkReveals[i].Trader); len(members) > 0 {
			memory.Prefetch(&members[len(members)/2])
		}
	}
}

// findMember first tries the member after previous, because a trader usually reveals in nonce order.
func (r *reveals) findMember(reveal *protocol.Reveal, previous int32) int32 {
	members, offset := r.getMembers(reveal.Trader)
	if next := int(previous + 1 - offset); next >= 0 && next < len(members) && members[next].nonce == reveal.Nonce {
		return previous + 1
	}
	index := sort.Search(len(members), func(i int) bool { return members[i].nonce >= reveal.Nonce })
	if index == len(members) || members[index].nonce != reveal.Nonce {
		return noMember
	}
	return offset + int32(index)
}

func (r *reveals) getEnvelope(memberIndex int32) *protocol.BatchEnvelope {
	return &r.input.Envelopes[r.members[memberIndex].envelopeIndex]
}

// ObserveReveals finds the members that a reveal chunk opens. It does the work
// of BuildInput in advance, while the reveal window is open.
func (r *reveals) ObserveReveals(chunk *CheckedChunk) {
	if r.indexMembers(); r.openings[chunk] != nil {
		return
	}
	indexes := make([]int32, len(chunk.Reveals))
	r.prefetchMembers(chunk.Reveals)
	for i := range chunk.Reveals {
		if indexes[i] = r.findMember(&chunk.Reveals[i], indexes[max(0, i-1)]); indexes[i] != noMember {
			memory.Prefetch(&r.getEnvelope(indexes[i]).Commitment)
		}
	}
	for i, index := range indexes {
		if index != noMember && !r.tryOpen(index, chunk, i) {
			indexes[i] = noMember
		}
	}
	r.openings[chunk] = indexes
	r.pending.addChunk(openedChunk{chunk.Reveals, indexes})
}

// tryOpen counts a reveal that names a member, and reports whether it opens it.
func (r *reveals) tryOpen(memberIndex int32, chunk *CheckedChunk, revealIndex int) bool {
	member, envelope := &r.members[memberIndex], r.getEnvelope(memberIndex)
	isValid := envelope.Commitment == chunk.digests[revealIndex]
	if !member.isAnswered && (isValid || r.carriers[member.envelopeIndex] == getCarrier(chunk)) {
		member.isAnswered = true
		r.answeredCount++
	}
	if isValid {
		member.openingCount++
	}
	return isValid
}

// retractReveals undoes the openings of ObserveReveals. Every opening of a commitment has the
// same body, so a member that another chunk opens keeps the one that it has.
func (r *reveals) retractReveals(chunk *CheckedChunk) {
	for _, index := range r.openings[chunk] {
		if index == noMember {
			continue
		}
		if r.members[index].openingCount--; r.members[index].openingCount == 0 {
			r.getEnvelope(index).Revealed, r.getEnvelope(index).Body = false, nil
		}
	}
	delete(r.openings, chunk)
}

// IsFullyRevealed reports whether the observed chunks answer for every member, so
// that the batch may close before its reveal window ends. A wrong opening is an
// answer only from the one gateway that carried the envelope, which takes reveals
// from the authenticated trader alone and is trusted for their delivery.
func (r *reveals) IsFullyRevealed() bool {
	r.indexMembers()
	return r.answeredCount == len(r.members)
}

// BuildProvisionalInput returns the input of clearing if the close marker were to hold
// exactly the observed chunks. Later calls and BuildInput update and return the same
// input. It may overlap ObserveReveals and IsFullyRevealed.
func (r *reveals) BuildProvisionalInput() *protocol.BatchInput {
	for _, chunk := range r.pending.takeChunks() {
		for i, index := range chunk.memberIndexes {
			if index != noMember {
				envelope := r.getEnvelope(index)
				envelope.Revealed, envelope.Body = true, chunk.reveals[i].Body
			}
		}
	}
	return &r.input
}

// BuildInput returns the input of clearing, given exactly the reveal chunks of
// the finalized close marker, in any order. Observed chunks that are not among
// them have no effect. The input aliases the chunks.
func (r *reveals) BuildInput(chunks []*CheckedChunk) *protocol.BatchInput {
	isFinalized := make(map[*CheckedChunk]bool, len(chunks))
	for _, chunk := range chunks {
		isFinalized[chunk] = true
		r.ObserveReveals(chunk)
	}
	input := r.BuildProvisionalInput()
	for chunk := range r.openings {
		if !isFinalized[chunk] {
			r.retractReveals(chunk)
		}
	}
	return input
}
