package flow

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
)

const (
	// averagingTime is the time constant of an Estimator. One batch has at most maxBatchWeight, because it can span a pause.
	averagingTime, maxBatchWeight = 600 * time.Millisecond, 0.5
	// Below idleUtilization, a batch shows mostly its fixed cost. So the capacity is at least a part of the assumed one,
	// which is cpuCapacity for each CPU, and at least minAssumedCapacity.
	idleUtilization, cpuCapacity, minAssumedCapacity = 0.2, 400_000, 40_000
	// equalFraction of the capacity is divided equally, so that a gateway can regain a part that it has not used.
	equalFraction = 0.1
	// On a shared machine the two estimates often cross. So a ledger node starts to count only below slowLedgerFactor
	// of the matcher's capacity, or beyond maxLedgerDelay.
	slowLedgerFactor, maxLedgerDelay = 0.6, 500 * time.Millisecond
	// retainedBatchCount exceeds the batches by which a ledger node of the write quorum can lag.
	retainedBatchCount = 128
)

// Load is what a matcher tells one gateway after each batch.
type Load struct {
	// Rate is the gateway's part of the capacity.
	Rate float64
	// WorkDelay is the time from the finalization of the batch's cut to its result. It includes the wait for
	// earlier batches and for signature checks, but not the cut's consensus. A slower ledger raises it to its Work.Delay.
	WorkDelay time.Duration
}

// Encode returns the payload of a matcher's internode.KindLoad message.
func (l Load) Encode() []byte {
	return appendDurations(binary.BigEndian.AppendUint32(nil, uint32(min(l.Rate, math.MaxUint32))), l.WorkDelay)
}

func appendDurations(encoded []byte, durations ...time.Duration) []byte {
	for _, duration := range durations {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(min(duration.Microseconds(), math.MaxUint32)))
	}
	return encoded
}

func readDuration(decoder *codec.Decoder) time.Duration {
	return time.Duration(decoder.Uint32()) * time.Microsecond
}

// DecodeLoad is the inverse of Load.Encode.
func DecodeLoad(payload []byte) (Load, error) {
	decoder := codec.NewDecoder(payload)
	load := Load{float64(decoder.Uint32()), readDuration(decoder)}
	return load, decoder.Finish()
}

// stage averages the Work of one node. Its capacity is the units of a batch divided by the time for which it was busy.
type stage struct {
	capacity, utilization float64
	delay                 time.Duration
	// isSlow is set for a ledger node that counts, until its capacity reaches the matcher's.
	isSlow bool
}

func (s *stage) recordWork(work Work, units, assumedCapacity float64) {
	capacity := max(units/max(work.BusyTime, time.Millisecond).Seconds(), assumedCapacity*(1-work.getUtilization()/idleUtilization))
	s.capacity += work.getWeight() * (capacity - s.capacity)
	s.utilization += work.getWeight() * (work.getUtilization() - s.utilization)
	s.delay = work.Delay
}

// Estimator divides the capacity of a matcher, or that of a slower ledger, between the gateways.
type Estimator struct {
	assumedCapacity float64
	// batches is keyed by batch.
	batches map[uint64]batchRecord
	own     stage
	// ledgers has the ledger nodes that are busy.
	ledgers map[internode.ID]stage
	// rates has averages, and is indexed by gateway.
	rates []float64
}

type batchRecord struct {
	finalizedAt time.Duration
	// units is indexed by gateway.
	units []int
}

func (r *batchRecord) sumUnits() (sum float64) {
	for _, units := range r.units {
		sum += float64(units)
	}
	return sum
}

// NewEstimator returns the Estimator of a matcher that has cpuShare CPUs, which is 0 if it is unknown.
func NewEstimator(cpuShare float64) *Estimator {
	capacity := max(cpuCapacity*cpuShare, minAssumedCapacity)
	return &Estimator{assumedCapacity: capacity, own: stage{capacity: capacity}, batches: map[uint64]batchRecord{}, ledgers: map[internode.ID]stage{}}
}

// RecordCut takes each cut when it is finalized.
func (e *Estimator) RecordCut(now time.Duration, batch uint64) {
	e.batches[batch] = batchRecord{finalizedAt: now}
}

// RecordUnits follows RecordCut, and retains units, which is indexed by gateway.
func (e *Estimator) RecordUnits(batch uint64, units []int) {
	e.batches[batch] = batchRecord{e.batches[batch].finalizedAt, units}
}

// RecordLedgerWork takes each Work that ledger reports. One of an unknown batch, such as the zero value, forgets ledger.
func (e *Estimator) RecordLedgerWork(ledger internode.ID, work Work) {
	record := e.batches[work.Batch]
	if record.units == nil {
		e.ForgetLedger(ledger)
		return
	}
	average := cmp.Or(e.ledgers[ledger], e.own)
	average.recordWork(work, record.sumUnits(), e.assumedCapacity)
	isClearlySlow := average.capacity < slowLedgerFactor*e.own.capacity || work.Delay > maxLedgerDelay
	average.isSlow = average.capacity < e.own.capacity && (average.isSlow || isClearlySlow)
	e.ledgers[ledger] = average
}

// ForgetLedger takes a ledger node whose link has closed.
func (e *Estimator) ForgetLedger(ledger internode.ID) { delete(e.ledgers, ledger) }

// findBottleneck counts a shard as its median replica, so that a minority of slow replicas limits nobody.
func (e *Estimator) findBottleneck(shardReplicas [][]internode.ID) stage {
	bottleneck := e.own
	for _, replicas := range shardReplicas {
		var slower []stage
		for _, replica := range replicas {
			if average := e.ledgers[replica]; average.isSlow && average.capacity < bottleneck.capacity {
				slower = append(slower, average)
			}
		}
		if median := len(replicas) / 2; median < len(slower) {
			slices.SortFunc(slower, func(a, b stage) int { return cmp.Compare(a.capacity, b.capacity) })
			bottleneck = slower[median]
		}
	}
	return bottleneck
}

// FinishBatch returns a Load for each gateway. It takes the matcher's own work without its Delay, and the replicas of each shard.
func (e *Estimator) FinishBatch(now time.Duration, work Work, shardReplicas [][]internode.ID) []Load {
	record := e.batches[work.Batch]
	maps.DeleteFunc(e.batches, func(batch uint64, _ batchRecord) bool { return batch+retainedBatchCount <= work.Batch })
	work.Delay = now - record.finalizedAt
	e.own.recordWork(work, record.sumUnits(), e.assumedCapacity)
	e.rates = append(e.rates, make([]float64, max(len(record.units)-len(e.rates), 0))...)
	totalRate := 0.0
	for gateway, units := range record.units {
		e.rates[gateway] += work.getWeight() * (float64(units)/work.getSeconds() - e.rates[gateway])
		totalRate += e.rates[gateway]
	}
	bottleneck, loads, equalPart := e.findBottleneck(shardReplicas), make([]Load, len(record.units)), 1/float64(len(record.units))
	for gateway := range loads {
		// A gateway keeps its part of the load, and can get an equal part of the unused capacity.
		part := max(e.rates[gateway]/max(totalRate, 1), (1-bottleneck.utilization)*equalPart)
		loads[gateway] = Load{bottleneck.capacity * (part + equalFraction*(equalPart-part)), max(work.Delay, bottleneck.delay)}
	}
	return loads
}
