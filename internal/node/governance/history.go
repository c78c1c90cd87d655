package governance

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// An amendment's signatures do not always show that the network runs with it. Those who cannot ask f + 1 matchers get their word
// in another way: a client as signed history confirmations, which its gateway collects, and a node from a ledger node, which does not lie.

// historyRepeatInterval bounds the delay after a lost history confirmation, which no gateway acknowledges.
const historyRepeatInterval = 5 * time.Second

// confirmHistory signs a matcher's amendments once it has cleared a batch after their recoveries, and sends that to the gateways.
func (r *Relay) confirmHistory() {
	if r.historyConfirmation != nil && r.environment.Now() >= r.historySentAt+historyRepeatInterval {
		r.sendHistoryConfirmation()
	}
	network, count := r.config.Network, len(r.amendments)
	if r.config.ID.Role != node.RoleMatcher || count == 0 || r.historyConfirmation != nil && int(r.historyConfirmation.AmendmentCount) >= count {
		return
	}
	batch := r.Status().Batch
	if slices.ContainsFunc(network.ListRecoveries(), func(recovery protocol.Recovery) bool { return batch < recovery.ResumeBatch }) {
		return
	}
	confirmation, err := network.ConfirmHistory(r.config.Key, batch+1)
	if err != nil {
		return // This key is not in force.
	}
	r.historyConfirmation = confirmation
	r.sendHistoryConfirmation()
}

func (r *Relay) sendHistoryConfirmation() {
	r.historySentAt = r.environment.Now()
	for _, connected := range r.peers {
		if connected.id.Role == node.RoleGateway {
			r.sendUpdate(connected.id, nil)
		}
	}
}

// recordHistoryConfirmation keeps a matcher's own confirmation, which may be nil, for a gateway's clients.
func (r *Relay) recordHistoryConfirmation(from node.ID, confirmation *protocol.HistoryConfirmation) {
	if confirmation != nil && r.config.ID.Role == node.RoleGateway && from == node.Matcher(int(confirmation.Signer)) {
		r.config.Network.HistoryConfirmations.Record(*confirmation)
	}
}

// checkRecoveries sets a ledger node's areRecoveriesVouched. It then repeats its recoveries, which a peer with void amendments does not ask for.
func (r *Relay) checkRecoveries() {
	if r.config.ID.Role != node.RoleLedger {
		return
	}
	wasVouched, senderCount := r.areRecoveriesVouched, 0
	for i := range r.peers {
		if sender := &r.peers[i]; sender.id.Role == node.RoleMatcher && len(sender.recoveryDigests) > 0 && !sender.isDiverged && r.hasSentRecoveries(sender) {
			senderCount++
		}
	}
	if r.areRecoveriesVouched = senderCount > r.config.Network.MaxFaulty(); r.areRecoveriesVouched && !wasVouched {
		for index := range r.confirmedCount {
			if isRecovery(r.amendments[index]) {
				r.announceRecovery(index)
			}
		}
	}
}

// hasSentRecoveries reports whether sender has sent a recovery with the sequence number of each that this node holds.
func (r *Relay) hasSentRecoveries(sender *peer) bool {
	return !slices.ContainsFunc(r.amendments, func(held protocol.LiveAmendment) bool {
		_, isSent := sender.recoveryDigests[held.Sequence]
		return isRecovery(held) && !isSent
	})
}

// trustsRecoveriesOf reports whether the last update of sender stands for those of f + 1 matchers, to which this node may have no links.
func (r *Relay) trustsRecoveriesOf(sender *peer) bool {
	return sender.id.Role == node.RoleLedger && sender.areRecoveriesVouched && !r.reachesCorrectMatchers()
}
