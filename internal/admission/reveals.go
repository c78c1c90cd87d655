package admission

import "kiwara.example/kiwara/internal/protocol"

// reveals matches the reveals of one batch with its members.
type reveals struct {
	input protocol.BatchInput
	// members indexes the admitted envelopes of input.
	members map[memberKey]int32
	// observed marks the members for which ObserveReveals saw an opening.
	observed      []bool
	observedCount int
}

type memberKey struct {
	trader, nonce uint64
}

func newReveals(input protocol.BatchInput) reveals {
	members := make(map[memberKey]int32, len(input.Envelopes))
	for i := range input.Envelopes {
		if envelope := &input.Envelopes[i]; envelope.Verdict == protocol.VerdictAdmitted {
			members[memberKey{uint64(envelope.Trader), envelope.Nonce}] = int32(i)
		}
	}
	return reveals{input: input, members: members, observed: make([]bool, len(input.Envelopes))}
}

// matchOpenings calls visit for each reveal in chunk that opens a member.
func (r *reveals) matchOpenings(chunk *CheckedChunk, visit func(envelopeIndex int32, body []byte)) {
	for i := range chunk.Reveals {
		reveal := &chunk.Reveals[i]
		index, found := r.members[memberKey{uint64(reveal.Trader), reveal.Nonce}]
		if found && r.input.Envelopes[index].Commitment == chunk.digests[i] {
			visit(index, reveal.Body)
		}
	}
}

// ObserveReveals notes the openings in a reveal chunk that this matcher holds.
// It affects only IsFullyRevealed.
func (r *reveals) ObserveReveals(chunk *CheckedChunk) {
	r.matchOpenings(chunk, func(index int32, _ []byte) {
		if !r.observed[index] {
			r.observed[index] = true
			r.observedCount++
		}
	})
}

// IsFullyRevealed reports whether the observed chunks open every member, so that
// the batch may close before its reveal window ends.
func (r *reveals) IsFullyRevealed() bool { return r.observedCount == len(r.members) }

// BuildInput returns the input of clearing, given exactly the reveal chunks of
// the finalized close marker, in any order. The input aliases the chunks.
func (r *reveals) BuildInput(chunks []*CheckedChunk) *protocol.BatchInput {
	for _, chunk := range chunks {
		r.matchOpenings(chunk, func(index int32, body []byte) {
			r.input.Envelopes[index].Revealed, r.input.Envelopes[index].Body = true, body
		})
	}
	return &r.input
}
