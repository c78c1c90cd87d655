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
)

const (
	// sampleCount is the number of batches of which the fastest sets the estimate.
	sampleCount = 10
	// minSampleUnits excludes the batches whose time says little about their size.
	minSampleUnits = 1 << 13
	// minAdvertisedUnits spares a quiet network the messages.
	minAdvertisedUnits = 1 << 10
	// A matcher becomes busy when a cut exceeds minBusyShare of its capacity and the
	// CPU utilization exceeds busyEntryUtilization. journal/throughput.md has the measurements.
	minBusyShare                              = 0.2
	busyEntryUtilization, busyExitUtilization = 0.7, 0.5
	highUtilization                           = 0.75
)

// Advertiser measures clearing in credit units per batch interval.
// It errs high: gateways react to a backlog by themselves.
type Advertiser struct {
	environment node.Environment
	network     *protocol.Network
	// cutUnits holds the total of each batch that is admitted and not cleared.
	cutUnits     map[uint64]uint64
	lastCutUnits uint64
	// unitsPerSecond holds the last samples.
	unitsPerSecond []float64
	busyPercent    uint8
	// MeasureCPUUtilization is that of matcher.Config.
	MeasureCPUUtilization func() float64
}

// NewAdvertiser returns an Advertiser without an estimate.
func NewAdvertiser(environment node.Environment, network *protocol.Network) *Advertiser {
	return &Advertiser{environment: environment, network: network, cutUnits: map[uint64]uint64{}}
}

// RecordCut takes each finalized cut, and advertises before that is acknowledged.
func (a *Advertiser) RecordCut(cut *verdict.Cut) {
	batch, units := cut.Header.Batch, uint64(0)
	for _, chunk := range cut.Chunks {
		units += uint64(chunk.CreditUnits)
	}
	isQuiet := max(units, a.lastCutUnits) < minAdvertisedUnits
	a.cutUnits[batch], a.lastCutUnits, a.busyPercent = units, units, a.measureBusyPercent(batch, units)
	if isQuiet {
		return
	}
	payload := binary.BigEndian.AppendUint64(nil, a.computeCapacity(batch))
	payload = append(binary.BigEndian.AppendUint64(payload, units), a.busyPercent)
	for gateway := range a.network.GatewayCountAt(batch) {
		a.environment.Send(node.Gateway(gateway), node.Message{Kind: node.KindCapacity, Payload: payload})
	}
}

// measureBusyPercent returns 0 unless the matcher is busy.
// That requires a large cut, since fewer envelopes cannot relieve a machine that other work occupies.
func (a *Advertiser) measureBusyPercent(batch, units uint64) uint8 {
	if a.MeasureCPUUtilization == nil || a.computeCapacity(batch) == 0 || units < minSampleUnits {
		return 0
	}
	utilization := a.MeasureCPUUtilization()
	share := float64(units) / float64(a.computeCapacity(batch))
	// Bundling shrinks the cuts, which must not end it while the CPUs are nearly saturated.
	isLarge := share > minBusyShare || a.busyPercent > 0 && share > minBusyShare/2 && utilization > highUtilization
	if isLarge && (utilization > busyEntryUtilization || a.busyPercent > 0 && utilization > busyExitUtilization) {
		return uint8(100 * min(utilization, 1))
	}
	return 0
}

// RecordResult takes the time that clearing spent on batch.
func (a *Advertiser) RecordResult(batch uint64, busyTime time.Duration) {
	if units := a.cutUnits[batch]; units >= minSampleUnits && busyTime > 0 {
		a.unitsPerSecond = append(a.unitsPerSecond[max(0, len(a.unitsPerSecond)+1-sampleCount):], float64(units)/busyTime.Seconds())
	}
	maps.DeleteFunc(a.cutUnits, func(other, _ uint64) bool { return other <= batch })
}

// computeCapacity returns 0 until there are several samples, since the first batches are slow.
// Its lower bound leaves room for the batches that correct a low estimate.
func (a *Advertiser) computeCapacity(batch uint64) uint64 {
	if len(a.unitsPerSecond) < sampleCount/2 {
		return 0
	}
	return max(uint64(slices.Max(a.unitsPerSecond)*a.network.ParametersAt(batch).BatchInterval().Seconds()), 16*minSampleUnits)
}
