// Package speculation decides which parts of a batch are worth clearing while its reveals arrive. Its decisions affect
// only when work is done, and differ between matchers.
package speculation

import "kiwara.example/kiwara/internal/protocol"

const (
	// maxEarlyRuns bounds how often one trader's operations run before a batch's auctions.
	maxEarlyRuns = 2
	// The result is speculated only if the traders with outdated runs have at most 1/staleWeightDivisor of the weight.
	staleWeightDivisor = 8
	maxBurstCount      = 15
	// A burstAverage is in units of 1/burstAverageScale, and follows about burstAverageBatches batches.
	burstAverageScale   = 256
	burstAverageBatches = 8
)

// Exchange is the part of exchange.Exchange that does the work.
type Exchange interface {
	SpeculateTraders(input *protocol.BatchInput, isSelected func(protocol.TraderID) bool) error
	SpeculateResult(input *protocol.BatchInput) error
}

// Policy learns how each trader reveals. The zero value is ready for use. It is not safe for concurrent use.
type Policy struct {
	// traders is indexed by ID.
	traders []trader

	// These fields describe the batch of the last round. isRevealed is indexed like input.Envelopes.
	input      *protocol.BatchInput
	senders    []sender
	isRevealed []bool
	// resultLevel is the level of the last speculated result.
	resultLevel int
}

type trader struct {
	// burstAverage is the moving average of its bursts per batch after the first. It makes the policy wait for a trader
	// that habitually reveals late.
	burstAverage int16
	isSelected   bool
}

// sender follows one trader's reveals over a batch's rounds. A burst is a run of consecutive rounds that each see new
// reveals.
type sender struct {
	id protocol.TraderID
	// Its envelopes are [start, end). weight estimates the cost of running them.
	start, end, weight int
	// isStale is set unless its operations have run for exactly the observed reveals.
	isStale bool
	// isComplete is set if every admitted envelope is revealed.
	isComplete, isInBurst bool
	burstCount            int16
	// runCount counts the runs that followed a reveal.
	runCount uint8
}

// Speculate runs one round. It is meant to be called at regular intervals while reveals arrive, with an input as
// Exchange.SpeculateTraders requires.
//
// A round runs each trader whose reveals are complete or have paused. If few traders remain, it also runs the rest of
// the batch; that happens at most once for each level above 0, which bounds the work that a late reveal wastes.
func (p *Policy) Speculate(exchange Exchange, input *protocol.BatchInput, level int) error {
	if p.input != input {
		p.startBatch(input)
	}
	staleWeight, totalWeight := 0, 0
	for i := range p.senders {
		s := &p.senders[i]
		if p.traders[s.id].isSelected = p.selectSender(s); s.isStale {
			staleWeight += s.weight
		}
		totalWeight += s.weight
	}
	if level <= p.resultLevel || staleWeightDivisor*staleWeight > totalWeight {
		return exchange.SpeculateTraders(input, p.isSelected)
	}
	p.resultLevel = level
	for i := range p.senders {
		p.senders[i].recordRun()
	}
	return exchange.SpeculateResult(input)
}

// isSelected also accepts the traders without envelopes, whose orders may expire.
func (p *Policy) isSelected(id protocol.TraderID) bool {
	return int(id) >= len(p.traders) || p.traders[id].isSelected
}

// FinishBatch learns from the final reveals, which the input of the last round must have by now. Those that arrived
// after that round show which traders were run in vain. It does nothing if the batch had no round.
func (p *Policy) FinishBatch() {
	for _, s := range p.senders {
		if !s.isComplete {
			p.observeReveals(&s)
		}
		t := &p.traders[s.id]
		if t.isSelected = true; s.burstCount > 0 {
			t.burstAverage += ((s.burstCount-1)*burstAverageScale - t.burstAverage) / burstAverageBatches
		}
	}
	p.input, p.senders = nil, p.senders[:0]
}

func (p *Policy) startBatch(input *protocol.BatchInput) {
	p.input, p.senders, p.isRevealed, p.resultLevel = input, p.senders[:0], make([]bool, len(input.Envelopes)), 0
	for i := range input.Envelopes {
		envelope := &input.Envelopes[i]
		if i == 0 || envelope.Trader != input.Envelopes[i-1].Trader {
			p.senders = append(p.senders, sender{id: envelope.Trader, start: i, isStale: true})
		}
		s := &p.senders[len(p.senders)-1]
		if s.end, s.weight = i+1, s.weight+1; envelope.Verdict == protocol.VerdictAdmitted {
			s.weight += 1 << envelope.SizeClass
		}
		for int(s.id) >= len(p.traders) {
			p.traders = append(p.traders, trader{isSelected: true})
		}
	}
}

// selectSender reports whether s runs in this round. A reveal is rarely withdrawn, so a complete sender that has run is
// left to the exchange's final check.
func (p *Policy) selectSender(s *sender) bool {
	if s.isComplete && !s.isStale {
		return false
	}
	p.observeReveals(s)
	expectedBurstCount := 1 + (p.traders[s.id].burstAverage+burstAverageScale/2)/burstAverageScale
	hasPaused := !s.isInBurst && s.burstCount >= expectedBurstCount
	if !s.isStale || s.runCount >= maxEarlyRuns || (!s.isComplete && !hasPaused) {
		return false
	}
	s.recordRun()
	return true
}

func (p *Policy) observeReveals(s *sender) {
	hasChanged, isComplete := false, true
	for index := s.start; index < s.end; index++ {
		envelope := &p.input.Envelopes[index]
		if envelope.Revealed != p.isRevealed[index] {
			p.isRevealed[index], hasChanged = envelope.Revealed, true
		}
		isComplete = isComplete && (envelope.Revealed || envelope.Verdict != protocol.VerdictAdmitted)
	}
	if hasChanged && !s.isInBurst {
		s.burstCount = min(s.burstCount+1, maxBurstCount)
	}
	s.isStale, s.isComplete, s.isInBurst = s.isStale || hasChanged, isComplete, hasChanged
}

func (s *sender) recordRun() {
	if s.isStale && s.burstCount > 0 {
		s.runCount++
	}
	s.isStale = false
}
