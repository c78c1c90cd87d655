package escrow

import (
	"slices"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// taskCiphertextBytes is the usual size of one parallel decryption task.
const taskCiphertextBytes = 32 << 10

// admittedEnvelopes lists the envelopes first admitted in a cut, in (trader, nonce) order.
type admittedEnvelopes struct {
	envelopes []*protocol.Envelope
	sources   []verdict.Source
	// inputs holds the element of the cut's Input for each envelope.
	inputs []*protocol.BatchEnvelope
	epochs []uint32
	// taskOffsets divides envelopes into tasks of similar cost. It starts with 0 and ends with their count.
	taskOffsets []int
}

func listAdmitted(cut *verdict.Cut) *admittedEnvelopes {
	capacity, taskBytes := len(cut.Sources), taskCiphertextBytes
	a := &admittedEnvelopes{
		envelopes: make([]*protocol.Envelope, 0, capacity), sources: make([]verdict.Source, 0, capacity), inputs: make([]*protocol.BatchEnvelope, 0, capacity),
	}
	for i, source := range cut.Sources {
		if cut.Input.Envelopes[i].Verdict != protocol.VerdictAdmitted {
			continue
		}
		if taskBytes >= taskCiphertextBytes {
			a.taskOffsets, taskBytes = append(a.taskOffsets, len(a.envelopes)), 0
		}
		// Reading the envelope would miss the cache.
		chunk := cut.Chunks[source.ChunkIndex]
		envelope, epoch := &chunk.Envelopes[source.EnvelopeIndex], chunk.CommonEpoch
		if epoch == 0 {
			epoch = envelope.Epoch
		}
		a.envelopes, a.sources, a.inputs = append(a.envelopes, envelope), append(a.sources, source), append(a.inputs, &cut.Input.Envelopes[i])
		if taskBytes += protocol.CiphertextOverheadBytes + protocol.ShortSlotBytes<<cut.Input.Envelopes[i].SizeClass; !slices.Contains(a.epochs, epoch) {
			a.epochs = append(a.epochs, epoch)
		}
	}
	a.taskOffsets = append(a.taskOffsets, len(a.envelopes))
	return a
}

// decryptBodies completes the cut's Input. An envelope that does not open gets no body, which makes it malformed.
func (a *admittedEnvelopes) decryptBodies(network *protocol.Network, keys crypto.Vector) {
	parallel.Run(len(a.taskOffsets)-1, parallel.CountWorkers(), func(task int) {
		start, end := a.taskOffsets[task], a.taskOffsets[task+1]
		for i, body := range crypto.OpenEnvelopes(network, a.envelopes[start:end], keys[start*crypto.KeyBytes:end*crypto.KeyBytes]) {
			a.inputs[start+i].Revealed, a.inputs[start+i].Body = true, body
		}
	})
}
