package flow

import (
	"encoding/binary"
	"maps"
	"math"
	"time"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	// averagingTime is the time constant of an Estimator. One batch has at most maxBatchWeight, because it can span a pause.
	averagingTime, maxBatchWeight = 600 * time.Millisecond, 0.5
	// Below idleUtilization, a batch shows mostly its fixed cost. So the capacity is at least a part of the assumed one,
	// which is cpuCapacity for each CPU, and at least minAssumedCapacity.
	idleUtilization, cpuCapacity, minAssumedCapacity = 0.2, 400_000, 40_000
	// equalFraction of the capacity is divided equally, so that a gateway can regain a part that it has not used.
	equalFraction = 0.1
)

// Load is what a matcher tells one gateway after each batch.
type Load struct {
	// Rate is the gateway's part of the matcher's capacity.
	Rate float64
	// WorkDelay is the time from the finalization of the batch's cut to its result. It includes the wait for
	// earlier batches and for signature checks, but not the cut's consensus or the ledger.
	WorkDelay time.Duration
}

// Encode returns the payload of a internode.KindLoad message.
func (l Load) Encode() []byte {
	encoded := binary.BigEndian.AppendUint32(nil, uint32(min(l.Rate, math.MaxUint32)))
	return binary.BigEndian.AppendUint32(encoded, uint32(min(l.WorkDelay.Microseconds(), math.MaxUint32)))
}

// DecodeLoad is the inverse of Load.Encode.
func DecodeLoad(payload []byte) (Load, error) {
	decoder := codec.NewDecoder(payload)
	load := Load{float64(decoder.Uint32()), time.Duration(decoder.Uint32()) * time.Microsecond}
	return load, decoder.Finish()
}

// Estimator takes a matcher's capacity to be the units that it clears divided by the time for which it is busy.
type Estimator struct {
	assumedCapacity float64
	// uncleared is keyed by batch.
	uncleared map[uint64]unclearedBatch
	// These are averages. rates is indexed by gateway.
	capacity, utilization float64
	rates                 []float64
}

type unclearedBatch struct {
	finalizedAt time.Duration
	units       []int
}

// NewEstimator returns the Estimator of a matcher that has cpuShare CPUs, which is 0 if it is unknown.
func NewEstimator(cpuShare float64) *Estimator {
	capacity := max(cpuCapacity*cpuShare, minAssumedCapacity)
	return &Estimator{assumedCapacity: capacity, capacity: capacity, uncleared: map[uint64]unclearedBatch{}}
}

// RecordCut takes each cut when it is finalized.
func (e *Estimator) RecordCut(now time.Duration, batch uint64) {
	e.uncleared[batch] = unclearedBatch{finalizedAt: now}
}

// RecordUnits follows RecordCut, and retains units, which is indexed by gateway.
func (e *Estimator) RecordUnits(batch uint64, units []int) {
	e.uncleared[batch] = unclearedBatch{e.uncleared[batch].finalizedAt, units}
}

// FinishBatch returns a Load for each gateway. The matcher was busy for busyTime of the time elapsed since its previous result.
func (e *Estimator) FinishBatch(now time.Duration, batch uint64, busyTime, elapsed time.Duration) []Load {
	cut, seconds := e.uncleared[batch], max(elapsed, time.Millisecond).Seconds()
	maps.DeleteFunc(e.uncleared, func(other uint64, _ unclearedBatch) bool { return other <= batch })
	weight, utilization := min(seconds/averagingTime.Seconds(), maxBatchWeight), busyTime.Seconds()/seconds
	e.rates = append(e.rates, make([]float64, max(len(cut.units)-len(e.rates), 0))...)
	totalUnits, totalRate := 0.0, 0.0
	for gateway, units := range cut.units {
		e.rates[gateway] += weight * (float64(units)/seconds - e.rates[gateway])
		totalUnits, totalRate = totalUnits+float64(units), totalRate+e.rates[gateway]
	}
	capacity := max(totalUnits/max(busyTime, time.Millisecond).Seconds(), e.assumedCapacity*(1-utilization/idleUtilization))
	e.capacity += weight * (capacity - e.capacity)
	e.utilization += weight * (utilization - e.utilization)
	loads, equalPart := make([]Load, len(cut.units)), 1/float64(len(cut.units))
	for gateway := range loads {
		// A gateway keeps its part of the load, and can get an equal part of the unused capacity.
		part := max(e.rates[gateway]/max(totalRate, 1), (1-e.utilization)*equalPart)
		loads[gateway] = Load{e.capacity * (part + equalFraction*(equalPart-part)), now - cut.finalizedAt}
	}
	return loads
}
