package flow

import (
	"encoding/binary"
	"maps"
	"math"
	"time"

	"kiwara.example/kiwara/internal/protocol/codec"
)

var (
	maxWeight = 0.5
	// averagingTime is the time constant of an Estimator's sums.
	averagingTime = 600 * time.Millisecond
	// A matcher that is busy for less than idleUtilization shows only its fixed costs.
	idleUtilization = 0.2
	// priorTime is the busy time that the assumed capacity outweighs.
	minBusyTime = 1 * time.Millisecond
	// At least minSpareFraction of the capacity is divided equally, so that a gateway without load can start.
	equalFraction = 0.1
)

// Load is what a matcher tells one gateway after each batch.
type Load struct {
	// Rate is the gateway's part of the matcher's capacity.
	Rate float64
	// WorkDelay is the time from the finalization of the batch's cut to its result. It includes the wait for earlier
	// batches and for signature checks, but neither consensus, nor a sync, nor the ledger.
	WorkDelay time.Duration
}

// Encode returns the payload of a node.KindLoad message.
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

// Estimator derives a matcher's capacity from the units that it has cleared and the time for which it was busy.
type Estimator struct {
	// AssumedCapacity applies while the load is too low to show the capacity.
	AssumedCapacity float64
	// uncleared is keyed by batch.
	uncleared map[uint64]*unclearedBatch
	// These sums decay with averagingTime. units is indexed by gateway.
	rates []float64
	capacity, utilization float64
}

type unclearedBatch struct {
	finalizedAt time.Duration
	units       []int
}

// RecordCut takes each finalized cut.
func (e *Estimator) RecordCut(now time.Duration, batch uint64, gatewayCount int) {
	if e.uncleared == nil {
		e.uncleared = map[uint64]*unclearedBatch{}
	}
	e.uncleared[batch] = &unclearedBatch{now, make([]int, gatewayCount)}
}

// AddUnits takes a chunk of a batch between RecordCut and FinishBatch.
func (e *Estimator) AddUnits(batch uint64, gateway, units int) {
	if cut := e.uncleared[batch]; cut != nil {
		cut.units[gateway] += units
	}
}

// FinishBatch returns the Load for each gateway. The matcher was busy for busyTime of the time elapsed since its previous result.
func (e *Estimator) FinishBatch(now time.Duration, batch uint64, busyTime, elapsed time.Duration) []Load {
	cut := e.uncleared[batch]
	maps.DeleteFunc(e.uncleared, func(other uint64, _ *unclearedBatch) bool { return other <= batch })
	if cut == nil {
		return nil
	}
	seconds := max(elapsed, minBusyTime).Seconds()
	weight, utilization := min(seconds/averagingTime.Seconds(), maxWeight), min(busyTime.Seconds()/seconds, 1)
	e.rates = append(e.rates, make([]float64, max(len(cut.units)-len(e.rates), 0))...)
	totalUnits, totalRate := 0.0, 0.0
	for gateway, units := range cut.units {
		e.rates[gateway] += weight * (float64(units)/seconds - e.rates[gateway])
		totalUnits, totalRate = totalUnits+float64(units), totalRate+e.rates[gateway]
	}
	capacity := max(totalUnits/max(busyTime, minBusyTime).Seconds(), e.AssumedCapacity*(1-utilization/idleUtilization))
	e.capacity += weight * (capacity - e.capacity)
	e.utilization += weight * (utilization - e.utilization)
	equalPart := 1 / float64(len(cut.units))
	loads := make([]Load, len(cut.units))
	for gateway := range loads {
		part := max(e.rates[gateway]/max(totalRate, 1), (1-e.utilization)*equalPart)
		loads[gateway] = Load{e.capacity * (part + equalFraction*(equalPart-part)), now - cut.finalizedAt}
	}
	return loads
}

const cpuCapacity, minAssumedCapacity = 400_000, 60_000

// AssumeCapacity returns the Estimator.AssumedCapacity of a matcher that has cpuShare CPUs.
func AssumeCapacity(cpuShare float64) float64 { return max(cpuCapacity*cpuShare, minAssumedCapacity) }
