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
	// An escrow matcher becomes busy when a cut exceeds minBusyShare of its capacity and the
	// CPU utilization exceeds busyEntryUtilization. journal/throughput.md has the measurements.
	minBusyShare                              = 0.2
	busyEntryUtilization, busyExitUtilization = 0.7, 0.5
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
	// MeasureCPUUtilization is that of matcher.Config.
	MeasureCPUUtilization func() float64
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
	if isBusy := cut.Header.Epoch != 0 && a.decideBusy(cut.Header.Batch, sumUnits(usage)); isBusy != a.isBusy {
		a.isBusy = isBusy
		a.sendEstimate(cut.Header.Batch, usage)
	}
}

// decideBusy requires a large cut, since fewer envelopes cannot relieve a machine that other work occupies.
func (a *Advertiser) decideBusy(batch, units uint64) bool {
	if a.MeasureCPUUtilization == nil || len(a.unitsPerSecond) == 0 || units < minSampleUnits {
		return false
	}
	utilization := a.MeasureCPUUtilization()
	isLarge := float64(units) > minBusyShare*float64(a.computeCapacity(batch))
	return isLarge && (utilization > busyEntryUtilization || a.isBusy && utilization > busyExitUtilization)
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
