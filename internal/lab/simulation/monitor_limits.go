package simulation

import (
	"slices"

	"kiwara.example/kiwara/internal/daemon/limits"
	"kiwara.example/kiwara/internal/node"
)

// checkLimits requires that the table of limits admits each message of a correct node.
func (m *monitor) checkLimits(from *machine, to node.ID, message node.Message) {
	row, exists := m.limits[limits.Route{From: from.id.Role, To: to.Role, Kind: message.Kind}]
	if !from.faulty && (!exists || len(message.Payload) > row.MaxBytes) {
		m.simulation.reportViolation("%v sent %v %d bytes of kind %d, for which internal/daemon/limits/table.go has no row or a smaller one",
			from.id, to, len(message.Payload), message.Kind)
	}
}

func (p *process) PeerLimits() node.PeerLimits { return p }

func (p *process) ExpectMessages(from node.ID, kind node.Kind, messageCount, byteCount int) {
	p.limiter.ExpectMessages(from, kind, messageCount, byteCount)
}

// checkVoteRates requires that the real rates admit a vote or report between correct matchers at once.
func (p *process) checkVoteRates(from *machine, message node.Message) {
	isVote := slices.Contains(limits.ListVoteKinds(from.id.Role, p.machine.id.Role), message.Kind)
	if isVote && !from.faulty && !p.machine.faulty && !p.limiter.IsReadAtOnce(from.id, message) {
		p.simulation.reportViolation("the limits of %v would delay %d bytes of kind %d from the correct %v", p.machine.id, len(message.Payload), message.Kind, from.id)
	}
}

func (p *process) RecordChunks(int) {}

func (p *process) RecordSnapshot(int) {}

func (p *process) IsPeerSuspended(node.ID) bool { return false }

// SuspendPeer is a violation between correct nodes. A faulty peer is still read.
func (p *process) SuspendPeer(peer node.ID, cause error) {
	isFaulty := func(m *machine) bool { return m.faulty }
	if !p.machine.faulty && !slices.ContainsFunc(p.simulation.machinesByID[peer], isFaulty) {
		p.simulation.reportViolation("%v suspended the correct node %v: %v", p.machine.id, peer, cause)
	}
}
