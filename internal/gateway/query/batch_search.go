package query

import (
	"math"

	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// probesPerBisection bounds the probes of a search by a multiple of those of a binary search, however the times are distributed.
const probesPerBisection = 4

type batchTime struct{ batch, timeMS float64 }

// batchSearch finds the first batch at or after timeMS. Batch times never decrease, and most are evenly
// spaced, so it extrapolates from its last two probes. Each probe of a pruned batch waits for a store.
type batchSearch struct {
	timeMS uint64
	// The result is from lowBatch to highBatch.
	lowBatch, highBatch uint64
	previous, last      batchTime
	probeCount          int
}

func (s *batchSearch) selectProbe() uint64 {
	switch {
	case s.probeCount == 0:
		return s.highBatch - 1
	case s.probeCount == 1:
		return s.highBatch - min(s.highBatch-s.lowBatch, ledgerrpc.RecentHistoryBatches)
	case s.probeCount%probesPerBisection == 1 || s.last.timeMS == s.previous.timeMS:
		return s.lowBatch + (s.highBatch-s.lowBatch)/2
	}
	batchesPerMS := (s.last.batch - s.previous.batch) / (s.last.timeMS - s.previous.timeMS)
	estimate := math.Ceil(s.last.batch + (float64(s.timeMS)-s.last.timeMS)*batchesPerMS)
	return uint64(min(max(estimate, float64(s.lowBatch)), float64(s.highBatch-1)))
}

func (s *batchSearch) addProbe(batch, timeMS uint64) {
	s.previous, s.last = s.last, batchTime{float64(batch), float64(timeMS)}
	s.probeCount++
	if timeMS >= s.timeMS {
		s.highBatch = batch
	} else {
		s.lowBatch = batch + 1
	}
}

func (q *query) findBatch(timeMS uint64) {
	q.continueSearch(&batchSearch{timeMS: timeMS, lowBatch: 1, highBatch: q.batch + 1})
}

func (q *query) continueSearch(search *batchSearch) {
	if search.lowBatch == search.highBatch {
		q.reply(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_FoundBatch{FoundBatch: &kiwarav1.FoundBatch{Batch: q.batch, FirstBatch: search.lowBatch}}})
		return
	}
	probe := search.selectProbe()
	q.service.ledger.ReadBatchTime(probe, q.getClient(), onRead(q, func(reply *ledgerrpc.Reply) {
		q.cost += shardCost + reply.Cost
		search.addProbe(probe, uint64(reply.TimeMS))
		q.continueSearch(search)
	}))
}
