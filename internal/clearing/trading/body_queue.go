package trading

import (
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
)

// groupWeight is the weight of the envelopes whose cache misses overlap.
const groupWeight = 160

// bodyQueue prepares a task's envelopes a group at a time, just before step 1 applies them, or all in advance.
type bodyQueue struct {
	envelopeIndexes []uint32
	// groupSpans divides envelopeIndexes. lastWeight is the weight of its last element.
	groupSpans []container.Span
	lastWeight int32
	// groups matches groupSpans if isPrepared is set.
	groups     []bodyGroup
	isPrepared bool

	// bodies, which belong to current, and the groups from nextGroup on are not yet taken.
	current   *bodyGroup
	bodies    []container.Span
	nextGroup int
}

func (q *bodyQueue) reset() {
	q.envelopeIndexes, q.groupSpans, q.lastWeight = q.envelopeIndexes[:0], q.groupSpans[:0], groupWeight
	q.isPrepared, q.nextGroup = false, 0
}

// addEnvelopes queues envelopes of the running batch. Each must be taken before the next reset.
func (q *bodyQueue) addEnvelopes(envelopes container.Span, summaries []envelopeSummary) {
	for index := envelopes.Start; index < envelopes.End; index++ {
		if count := len(q.envelopeIndexes); q.lastWeight >= groupWeight {
			q.groupSpans, q.lastWeight = append(q.groupSpans, container.NewSpan(count, count)), 0
		}
		q.envelopeIndexes = append(q.envelopeIndexes, index)
		q.groupSpans[len(q.groupSpans)-1].End++
		q.lastWeight += summaries[index].weight
	}
}

// prepareAll prepares every group, on all workers.
func (q *bodyQueue) prepareAll(step *Step) {
	q.groups, q.isPrepared = append(q.groups, make([]bodyGroup, max(0, len(q.groupSpans)-len(q.groups)))...), true
	const rangeGroups = 8
	parallel.Low.Run((len(q.groupSpans)+rangeGroups-1)/rangeGroups, routing.CountWorkersFor(step.Ranges), func(index int) {
		scratch := step.takeWorkerScratch()
		for i := index * rangeGroups; i < min((index+1)*rangeGroups, len(q.groupSpans)); i++ {
			// The range shares one list of placements, which only preparation reads.
			group := &q.groups[i]
			group.placements = scratch.group.placements
			group.prepare(step, container.GetSpan(q.envelopeIndexes, q.groupSpans[i]))
			scratch.group.placements, group.placements = group.placements, nil
		}
		step.workerScratches.Put(scratch)
	})
}

// takeNext returns the operations of the next envelope, or none if it is unrevealed or malformed. They are valid until
// the next call of a method. scratch receives each group that is not prepared.
func (q *bodyQueue) takeNext(step *Step, scratch *bodyGroup) []preparedOperation {
	q.refillIfEmpty(step, scratch)
	body := q.bodies[0]
	q.bodies = q.bodies[1:]
	return container.GetSpan(q.current.operations, body)
}

func (q *bodyQueue) refillIfEmpty(step *Step, scratch *bodyGroup) {
	if len(q.bodies) > 0 || q.nextGroup == len(q.groupSpans) {
		return
	}
	if q.isPrepared {
		q.current = &q.groups[q.nextGroup]
		memory.PrefetchSlice(q.current.operations)
	} else {
		q.current = scratch
		q.current.prepare(step, container.GetSpan(q.envelopeIndexes, q.groupSpans[q.nextGroup]))
	}
	step.PrefetchTargets(q.current.targets)
	q.nextGroup, q.bodies = q.nextGroup+1, q.current.bodies
}
