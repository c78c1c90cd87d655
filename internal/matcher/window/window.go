package window

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
)

const (
	// targetFactor multiplies the target delay of a correct gateway.
	targetFactor = 2
	// A late batch lowers the windows of the gateways with at least 1/heavyDivisor of the largest one's work.
	heavyDivisor = 2
)

// Set holds the window of each gateway.
type Set struct {
	network *protocol.Network
	getTime func() time.Duration
	// gateways is indexed by gateway, up to the last one that was used.
	gateways []*gatewayWindow
	// batches are cut and unsettled, oldest first.
	batches      []unsettledBatch
	settledBatch uint64
	lastCutAt    time.Duration
	base         baseDelayMeter
}

type unsettledBatch struct {
	batch uint64
	// startedAt is the time of the previous cut.
	startedAt time.Duration
	// parts and loads are indexed by gateway. A load is all that was unsettled after this cut.
	parts, loads []work
	// maxEarlierDelay is the longest delay of the other batches in loads.
	maxEarlierDelay time.Duration
}

// NewSet returns a Set without unsettled work.
func NewSet(network *protocol.Network, getTime func() time.Duration) *Set {
	return &Set{network: network, getTime: getTime, lastCutAt: getTime()}
}

func (s *Set) ensureGateway(gateway int) *gatewayWindow {
	for len(s.gateways) <= gateway {
		s.gateways = append(s.gateways, &gatewayWindow{size: initialSize})
	}
	return s.gateways[gateway]
}

// CanAccept reports whether the window of gateway has room for another chunk after ones of plannedSize. That chunk may exceed it.
func (s *Set) CanAccept(gateway, plannedSize int) bool {
	g := s.ensureGateway(gateway)
	return g.hasRoom(s.getTime(), max(g.unsettled.accepted, g.uncheckedSize)+plannedSize)
}

// RecordAccepted charges a chunk to gateway, until the next batch that is cut has settled.
func (s *Set) RecordAccepted(gateway, size int) {
	g := s.ensureGateway(gateway)
	g.lastChunkSize = size
	g.uncutSize += size
	g.unsettled.accepted += size
}

// AddUnchecked takes the size of a chunk of gateway when its verification starts, and the negated size when that ends.
func (s *Set) AddUnchecked(gateway, size int) { s.ensureGateway(gateway).uncheckedSize += size }

// SetBacklog records whether chunks of gateway wait for its window, and when the oldest arrived.
func (s *Set) SetBacklog(gateway int, hasBacklog bool, arrivedAt time.Duration) {
	g := s.ensureGateway(gateway)
	g.hasBacklog, g.backlogSince = hasBacklog, arrivedAt
}

// LimitReport removes from chains, the chunks of a cut report, the end of each chain that exceeds its gateway's window.
func (s *Set) LimitReport(chains []sequencer.Reference) []sequencer.Reference {
	listedSizes, now := map[uint16]int{}, s.getTime()
	return slices.DeleteFunc(chains, func(chunk sequencer.Reference) bool {
		g := s.ensureGateway(int(chunk.Gateway))
		isExcess := !g.hasRoom(now, g.unsettled.included+listedSizes[chunk.Gateway])
		listedSizes[chunk.Gateway] += chunk.Size
		return isExcess
	})
}

// IsLimited reports whether gateway keeps sending more than its window.
func (s *Set) IsLimited(gateway int) bool { return s.ensureGateway(gateway).isLimited() }

// ListLimitedGateways returns each gateway that IsLimited.
func (s *Set) ListLimitedGateways() (gateways []int) {
	for gateway, g := range s.gateways {
		if g.isLimited() {
			gateways = append(gateways, gateway)
		}
	}
	return gateways
}

// RecordCut takes each finalized cut in order.
func (s *Set) RecordCut(batch uint64, chunks []sequencer.Reference) {
	if len(chunks) > 0 {
		s.ensureGateway(int(chunks[len(chunks)-1].Gateway))
	}
	cut := unsettledBatch{batch: batch, startedAt: s.lastCutAt, parts: make([]work, len(s.gateways)), loads: make([]work, len(s.gateways))}
	for _, chunk := range chunks {
		cut.parts[chunk.Gateway].included += chunk.Size
	}
	for gateway, g := range s.gateways {
		cut.parts[gateway].accepted, g.uncutSize = g.uncutSize, 0
		g.unsettled.included += cut.parts[gateway].included
		cut.loads[gateway] = work{max(g.unsettled.accepted, g.uncheckedSize), g.unsettled.included}
	}
	s.lastCutAt = s.getTime()
	if batch <= s.settledBatch {
		// This matcher is catching up, and cannot know the delay.
		s.releaseWork(&cut)
		return
	}
	s.batches = append(s.batches, cut)
}

// RecordSettlement takes the last settled batch.
func (s *Set) RecordSettlement(settledBatch uint64) {
	s.settledBatch = max(s.settledBatch, settledBatch)
	for len(s.batches) > 0 && s.batches[0].batch <= settledBatch {
		settled := s.batches[0]
		s.batches = s.batches[1:]
		delay := s.getTime() - settled.startedAt - s.network.ParametersAt(settled.batch).BatchInterval()
		for index := range s.batches {
			s.batches[index].maxEarlierDelay = max(s.batches[index].maxEarlierDelay, delay)
		}
		s.releaseWork(&settled)
		s.resizeWindows(&settled, delay)
	}
}

func (s *Set) releaseWork(settled *unsettledBatch) {
	for gateway, part := range settled.parts {
		unsettled := &s.gateways[gateway].unsettled
		unsettled.accepted -= part.accepted
		unsettled.included -= part.included
		if unsettled.accepted < 0 || unsettled.included < 0 {
			panic(fmt.Sprintf("gateway %d has unsettled work %+v after batch %d", gateway, *unsettled, settled.batch))
		}
	}
}

func (s *Set) resizeWindows(settled *unsettledBatch, delay time.Duration) {
	now, parameters := s.getTime(), s.network.ParametersAt(settled.batch)
	for gateway, load := range s.base.recordBatch(settled.loads, delay, s.computeTarget(parameters, 0)) {
		s.gateways[gateway].size = max(s.gateways[gateway].size, load.included)
		s.gateways[gateway].endLimitation()
	}
	excess, maxLoad := max(delay-s.base.delay, time.Millisecond), 0
	for _, load := range settled.loads {
		maxLoad = max(maxLoad, load.getSize())
	}
	for gateway, load := range settled.loads {
		g := s.gateways[gateway]
		target := s.computeTarget(parameters, g.countHalvings())
		hasPart, isLate := settled.parts[gateway].getSize() > 0, excess > target
		switch {
		case isLate && g.size == minSize && load.isNegligible():
			// The batch is late without this gateway.
			g.endLimitation()
		case hasPart && isLate && load.getSize() >= maxLoad/heavyDivisor:
			g.decreaseSize(now, delay, load, float64(target)/float64(excess))
		case hasPart && !isLate && settled.startedAt >= g.decreasedAt:
			g.increaseSize(now, load, float64(target)/float64(max(excess, settled.maxEarlierDelay-s.base.delay)))
		}
		g.updateBacklogRounds(now, settled.startedAt, s.computeTarget(parameters, 0)+s.base.delay)
	}
}

// computeTarget returns how far a batch's delay may exceed the base delay.
func (s *Set) computeTarget(parameters *protocol.Parameters, halvingCount int) time.Duration {
	var revealWindow time.Duration
	if parameters.RevealMode != protocol.RevealEscrow {
		revealWindow = parameters.RevealWindow()
	}
	workTime := flow.ComputeTargetDelay(parameters) - revealWindow
	return s.base.delay + revealWindow + targetFactor*workTime>>halvingCount
}
