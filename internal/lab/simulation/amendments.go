package simulation

import (
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// amendmentRetryInterval separates the operators' submissions of a change.
const amendmentRetryInterval = 150 * time.Millisecond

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
func (s *simulation) submitNextChange() {
	index := len(s.network.LiveAmendments())
	if index >= len(s.changes) {
		return
	}
	s.schedule(amendmentRetryInterval, s.submitNextChange)
	effectiveBatch := max(s.network.GetMinEffectiveBatch(s.monitor.chain.finalizedCut), s.getLastEffectiveBatch()+1) + s.random.Uint64N(3)
	if m := drawElement(s, s.machines); m.process != nil {
		relay, amendment := m.process.relay, protocoltest.SignLiveAmendment(s.network, effectiveBatch, s.changes[index])
		m.process.post(0, func() { _ = relay.Submit(*amendment) }) // A node that is behind may refuse it.
	}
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
