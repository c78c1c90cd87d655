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

// admittedEnvelopes describes the envelopes first admitted in a cut. Their keys are in the order of its Sources.
type admittedEnvelopes struct {
	cut    *verdict.Cut
	count  int
	epochs []uint32
	// tasks divides the cut's Sources into ranges of similar cost.
	tasks []sourceRange
}

// sourceRange is a range of a cut's Sources, and of the keys of the admitted ones.
type sourceRange struct{ start, end, keyStart, keyEnd int }

func isAdmitted(source verdict.Source) bool { return source.Verdict == protocol.VerdictAdmitted }

func listAdmitted(cut *verdict.Cut) *admittedEnvelopes {
	a := &admittedEnvelopes{cut: cut}
	var task sourceRange
	var taskBytes int
	for i, source := range cut.Sources {
		if isAdmitted(source) {
			a.addEnvelope(source)
			taskBytes += protocol.CiphertextOverheadBytes + protocol.ShortSlotBytes*int(source.QuotaSlots)
		}
		if taskBytes >= taskCiphertextBytes || i == len(cut.Sources)-1 {
			task = sourceRange{task.end, i + 1, task.keyEnd, a.count}
			a.tasks, taskBytes = append(a.tasks, task), 0
		}
	}
	return a
}

func (a *admittedEnvelopes) addEnvelope(source verdict.Source) {
	// Reading the envelope would miss the cache.
	epoch := a.cut.Chunks[source.ChunkIndex].CommonEpoch
	if epoch == 0 {
		epoch = a.cut.GetEnvelope(source).Epoch
	}
	if !slices.Contains(a.epochs, epoch) {
		a.epochs = append(a.epochs, epoch)
	}
	a.count++
}

// decryptBodies completes the cut's Input. An envelope that does not open gets no body, which makes it malformed.
func (a *admittedEnvelopes) decryptBodies(network *protocol.Network, keys crypto.Vector) {
	a.cut.AllocateInput() // An empty cut has no task that would wait for the allocation in advance.
	parallel.High.Run(len(a.tasks), parallel.CountWorkers(), func(index int) {
		task := a.tasks[index]
		sources, inputs := a.cut.Sources[task.start:task.end], a.cut.FillInput(task.start, task.end)
		envelopes := make([]*protocol.Envelope, 0, task.keyEnd-task.keyStart)
		for _, source := range sources {
			if isAdmitted(source) {
				envelopes = append(envelopes, a.cut.GetEnvelope(source))
			}
		}
		bodies := crypto.OpenEnvelopes(network, envelopes, keys[task.keyStart*crypto.KeyBytes:task.keyEnd*crypto.KeyBytes])
		for i, source := range sources {
			if isAdmitted(source) {
				inputs[i].Revealed, inputs[i].Body, bodies = true, bodies[0], bodies[1:]
			}
		}
	})
}
