package simulation

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	// amendmentRetryInterval separates the operators' submissions of a change.
	amendmentRetryInterval = 150 * time.Millisecond
	// amendmentWindowBatches is the amendment_window_ms of a random run.
	amendmentWindowBatches = 3
	// schedulingShare is the share of those runs' submissions that precede their entry batch.
	schedulingShare = 0.4
	// distantLeadBatches is beyond the end of every run.
	distantLeadBatches = 100_000
)

// amendNetwork makes the operators propose each of changes in turn, until a finalized block carries it.
func (s *simulation) amendNetwork(changes ...protocol.Change) {
	wasIdle := len(s.changes) == len(s.network.LiveAmendments())
	for _, change := range changes {
		s.changes = append(s.changes, change)
		s.monitor.voters.addChange(change)
	}
	if wasIdle {
		s.submitNextChange()
	}
}

// submitNextChange signs a new amendment every time, so that several compete for one sequence number.
// After one that is only scheduled, it signs none until that is finalized or has expired.
func (s *simulation) submitNextChange() {
	index := len(s.network.LiveAmendments())
	if index >= len(s.changes) {
		return
	}
	s.schedule(amendmentRetryInterval, s.submitNextChange)
	minBatch := s.network.GetMinEffectiveBatch(s.monitor.chain.finalizedCut)
	if awaited := s.scheduledAmendment; awaited != nil && int(awaited.Sequence) == index+1 && awaited.EffectiveBatch >= minBatch {
		return
	}
	effectiveBatch := max(minBatch, s.getLastEffectiveBatch()+1) + s.random.Uint64N(3)
	if s.network.Parameters.AmendmentWindowMS > 0 && s.drawChance(schedulingShare) {
		s.scheduleAmendment(effectiveBatch+amendmentWindowBatches+1, s.changes[index])
	} else {
		s.submitAmendment(protocoltest.SignLiveAmendment(s.network, effectiveBatch, s.changes[index]), nil)
	}
}

// scheduleAmendment submits change once, or else a distant amendment that change must overtake.
func (s *simulation) scheduleAmendment(effectiveBatch uint64, change protocol.Change) {
	if s.drawChance(0.5) {
		distant := protocoltest.SignLiveAmendment(s.network, effectiveBatch+distantLeadBatches, protocol.SetParameters("withholding_fee_per_slot", "1000"))
		s.submitAmendment(distant, func() { s.counters["overtaken_amendments"]++ })
		return
	}
	amendment := protocoltest.SignLiveAmendment(s.network, effectiveBatch, change)
	s.submitAmendment(amendment, func() {
		s.scheduledAmendment = amendment
		s.counters["scheduled_amendments"]++
	})
}

// submitAmendment uses a random node, which may be down, or refuse amendment because it is behind. onAccepted may be nil.
func (s *simulation) submitAmendment(amendment *protocol.LiveAmendment, onAccepted func()) {
	m := drawElement(s, s.machines)
	if m.process == nil {
		return
	}
	relay := m.process.relay
	m.process.post(0, func() {
		if relay.Submit(*amendment) == nil && onAccepted != nil {
			onAccepted()
		}
	})
}

// checkAmendments requires that the network has adopted just the operators' changes, and that no running node holds a void amendment.
func (s *simulation) checkAmendments() {
	for index, amendment := range s.network.LiveAmendments()[:len(s.changes)] {
		if amendment.Change.String() != s.changes[index].String() {
			s.reportViolation("live amendment %d is %q, expected %q", amendment.Sequence, amendment.Change, s.changes[index])
		}
	}
	s.waitUntil("no node holds a scheduled amendment", recoveryTimeout, func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.process != nil && len(m.process.relay.ListScheduled()) > 0 })
	})
}

// getLastEffectiveBatch returns 0 before the first amendment.
func (s *simulation) getLastEffectiveBatch() (batch uint64) {
	for _, amendment := range s.network.LiveAmendments() {
		batch = amendment.EffectiveBatch
	}
	return batch
}

// areChangesInForce reports whether every change, and the escrow epoch that it requests, applies to a settled batch.
func (s *simulation) areChangesInForce() bool {
	watermark := s.monitor.watermark
	epoch, _ := s.network.EscrowSetupAt(watermark)
	return len(s.network.LiveAmendments()) == len(s.changes) && watermark >= s.getLastEffectiveBatch() &&
		s.monitor.chain.state.Epochs.GetCurrentAt(watermark) == epoch
}

// drawChanges returns one to three changes that are valid in that order.
func drawChanges(s *simulation) (changes []protocol.Change) {
	parameters := s.network.Parameters
	if parameters.RulesVersion < protocol.LatestRules {
		changes = append(changes, protocol.SetParameters("rules_version", fmt.Sprint(protocol.LatestRules)))
	}
	for count, mode := 1+s.random.IntN(3), parameters.RevealMode; len(changes) < count; {
		switch {
		case s.drawChance(0.2):
			changes = append(changes, protocol.SetParameters(
				"trader_quota_slots", fmt.Sprint(4<<s.random.IntN(3)),
				"max_open_orders_per_trader", fmt.Sprint(1+s.random.IntN(4)), "withholding_fee_per_slot", fmt.Sprint(s.random.IntN(9))))
		case mode == protocol.RevealEscrow && s.drawChance(0.5):
			changes = append(changes, protocol.Change{Kind: protocol.ChangeEscrowEpoch})
		default:
			mode = protocol.RevealTrader + protocol.RevealEscrow - mode
			changes = append(changes, protocol.SetParameters("reveal_mode", mode.String()))
		}
	}
	return changes
}
