// Package capacity tells each gateway how much traffic this matcher can clear.
package capacity

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	// sampleCount is the number of batches of which the fastest sets the estimate.
	sampleCount = 10
	// minSampleUnits excludes the batches whose time says little about their size.
	minSampleUnits = 1 << 13
	// An escrow matcher becomes busy when a cut exceeds the first share of its capacity, and stops
	// being busy below the second. journal/throughput.md has the measurements.
	busyEntryShare, busyExitShare = 0.2, 0.15
)

// Advertiser measures clearing in credit units per batch interval, and divides that
// between the gateways. It errs high: gateways react to a backlog by themselves.
type Advertiser struct {
	environment node.Environment
	network     *protocol.Network
	// usage holds the units of each gateway in each batch that is admitted and not cleared.
	usage map[uint64][]uint64
	// unitsPerSecond holds the last samples.
	unitsPerSecond []float64
	isBusy         bool
}

// NewAdvertiser returns an Advertiser without an estimate.
func NewAdvertiser(environment node.Environment, network *protocol.Network) *Advertiser {
	return &Advertiser{environment: environment, network: network, usage: map[uint64][]uint64{}}
}

// RecordCut takes each finalized cut. It announces a change of load before the cut is acknowledged.
func (a *Advertiser) RecordCut(cut *verdict.Cut) {
	usage := make([]uint64, a.network.GatewayCountAt(cut.Header.Batch))
	for _, chunk := range cut.Chunks {
		usage[chunk.Gateway] += uint64(chunk.CreditUnits)
	}
	a.usage[cut.Header.Batch] = usage
	if len(a.unitsPerSecond) == 0 {
		return
	}
	share := float64(sumUnits(usage)) / float64(a.computeCapacity(cut.Header.Batch))
	isLarge := sumUnits(usage) >= minSampleUnits && (share > busyEntryShare || a.isBusy && share > busyExitShare)
	if isBusy := isLarge && cut.Header.Epoch != 0; isBusy != a.isBusy {
		a.isBusy = isBusy
		a.sendEstimate(cut.Header.Batch, usage)
	}
}

func sumUnits(usage []uint64) (units uint64) {
	for _, gatewayUnits := range usage {
		units += gatewayUnits
	}
	return units
}

// RecordResult takes the time that clearing spent on batch, and sends the estimate if there is one.
func (a *Advertiser) RecordResult(batch uint64, busyTime time.Duration) {
	usage := a.usage[batch]
	maps.DeleteFunc(a.usage, func(other uint64, _ []uint64) bool { return other <= batch })
	if units := sumUnits(usage); units >= minSampleUnits && busyTime > 0 {
		a.unitsPerSecond = append(a.unitsPerSecond[max(0, len(a.unitsPerSecond)+1-sampleCount):], float64(units)/busyTime.Seconds())
	}
	if len(a.unitsPerSecond) > 0 {
		a.sendEstimate(batch, usage)
	}
}

// computeCapacity has a lower bound that leaves room for the batches that correct a low estimate.
func (a *Advertiser) computeCapacity(batch uint64) uint64 {
	return max(uint64(slices.Max(a.unitsPerSecond)*a.network.ParametersAt(batch).BatchInterval().Seconds()), 4*minSampleUnits)
}

func (a *Advertiser) sendEstimate(batch uint64, usage []uint64) {
	capacity := a.computeCapacity(batch)
	for gateway := range usage {
		payload := codec.AppendBool(binary.BigEndian.AppendUint64(nil, computeFairShare(capacity, usage, gateway)), a.isBusy)
		a.environment.Send(node.Gateway(gateway), node.Message{Kind: node.KindCapacity, Payload: payload})
	}
}

// computeFairShare returns the max-min fair part of capacity that gateway gets if its demand
// is unlimited and that of the others is their usage.
func computeFairShare(capacity uint64, usage []uint64, gateway int) uint64 {
	others := slices.Delete(slices.Clone(usage), gateway, gateway+1)
	slices.Sort(others)
	for i, units := range others {
		capacity -= min(units, capacity/uint64(len(usage)-i))
	}
	return capacity
}
