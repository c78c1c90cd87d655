package flow

import (
	"encoding/binary"
	"time"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// minReportSpacing bounds the messages of a ledger node that catches up. A shorter Work has almost no weight.
const minReportSpacing = 5 * time.Millisecond

// Work is a node's computation on one batch. It excludes syncs: a longer one covers more batches, and so shows no capacity.
type Work struct {
	Batch uint64
	// The node was busy for BusyTime of the time that has Elapsed since its previous batch. Delay includes the wait for earlier batches.
	BusyTime, Elapsed, Delay time.Duration
}

func (w Work) getSeconds() float64     { return max(w.Elapsed, time.Millisecond).Seconds() }
func (w Work) getUtilization() float64 { return w.BusyTime.Seconds() / w.getSeconds() }
func (w Work) getWeight() float64      { return min(w.getSeconds()/averagingTime.Seconds(), maxBatchWeight) }

// Encode returns the payload of a ledger node's internode.KindLoad message.
func (w Work) Encode() []byte {
	return appendDurations(binary.BigEndian.AppendUint64(nil, w.Batch), w.BusyTime, w.Elapsed, w.Delay)
}

// DecodeWork is the inverse of Work.Encode.
func DecodeWork(payload []byte) (Work, error) {
	decoder := codec.NewDecoder(payload)
	work := Work{decoder.Uint64(), readDuration(decoder), readDuration(decoder), readDuration(decoder)}
	return work, decoder.Finish()
}

// WorkFilter selects the Work that a ledger node reports, so that one that is nearly idle sends nothing.
type WorkFilter struct{ utilization float64 }

// SelectReport takes each Work. The last report before a silence is the zero value.
func (f *WorkFilter) SelectReport(work Work) (report Work, isDue bool) {
	if work.Elapsed < minReportSpacing {
		return Work{}, false
	}
	wasBusy := f.utilization >= idleUtilization
	f.utilization += work.getWeight() * (work.getUtilization() - f.utilization)
	if f.utilization < idleUtilization {
		return Work{}, wasBusy
	}
	return work, true
}
