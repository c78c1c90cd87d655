package governance

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// A peer that holds a recovery which this node has not adopted follows another history: either its plan was abandoned, or this
// node's last batches may be void. The core gets none of its messages, so it neither counts that peer's placeholders nor appends
// to void records. That needs no verification, because a peer that lies about a recovery silences only itself.

// maxPeerRecoveries bounds the memory for one peer's recoveries.
const maxPeerRecoveries = 1024

// recordRecoveries notes the recoveries in the last update of sender.
func (r *Relay) recordRecoveries(sender *peer) {
	for i := range sender.amendments {
		if sent := &sender.amendments[i]; isRecovery(*sent) && len(sender.recoveryDigests) < maxPeerRecoveries {
			sender.recoveryDigests[sent.Sequence] = sent.Digest(r.config.Network)
			lastBatch, _ := strconv.ParseUint(sent.Change.Arguments["last_batch"], 10, 64) // It only appears in Status.
			sender.recoveredBatch = max(sender.recoveredBatch, lastBatch)
		}
	}
}

// Status implements node.Core. A matcher's core does not hear the ledger nodes that hold an unadopted recovery,
// and would report them as silent. The last batch of that recovery is certified even if its plan was abandoned.
func (r *Relay) Status() node.Status {
	status := r.Core.Status()
	if status.Ready || r.config.ID.Role != node.RoleMatcher {
		return status
	}
	var certifiedBatch uint64
	for i := range r.peers {
		if sender := &r.peers[i]; sender.isDiverged && sender.id.Role == node.RoleLedger {
			certifiedBatch = max(certifiedBatch, sender.recoveredBatch)
		}
	}
	if certifiedBatch > status.Batch {
		status.Reason = fmt.Sprintf("not signing: the ledger has certified batch %d and holds a later disaster recovery, but this matcher is at batch %d and lacks that recovery; "+
			"waiting for %d matchers that hold it, or for 'kiwara recover' (%s)", certifiedBatch, status.Batch, r.config.Network.MaxFaulty()+1, status.Reason)
	}
	return status
}

// hasUnadoptedRecovery reports whether sender has sent a recovery, numbered at most lastSequence, that this node does not hold.
func (r *Relay) hasUnadoptedRecovery(sender *peer, lastSequence uint32) bool {
	for sequence, digest := range sender.recoveryDigests {
		isHeld := sequence > 0 && int(sequence) <= len(r.amendments) && r.amendments[sequence-1].Digest(r.config.Network) == digest
		if sequence <= lastSequence && !isHeld {
			return true
		}
	}
	return false
}

// hasSameRecoveries reports whether the recoveries of sender through lastSequence are this node's. If there are any, it
// believes only a ledger node: a faulty matcher or gateway could send a recovery, and then an amendment that it has lost.
func (r *Relay) hasSameRecoveries(sender *peer, lastSequence uint32) bool {
	if slices.ContainsFunc(r.amendments, isRecovery) && (sender.id.Role != node.RoleLedger || !r.hasSentRecoveries(sender)) {
		return false
	}
	return !r.hasUnadoptedRecovery(sender, lastSequence)
}

// provesAdoption reports whether the word of sender shows that the network has adopted received, which is not a recovery.
// A plan's recovery follows its ledger changes, and a faulty matcher or gateway could withhold it.
func (r *Relay) provesAdoption(sender *peer, received *protocol.LiveAmendment) bool {
	if !received.Change.MayBelongToPlan() || r.trustsRecoveriesOf(sender) {
		return r.hasSameRecoveries(sender, received.Sequence)
	}
	lastSequence := sender.amendments[len(sender.amendments)-1].Sequence
	areRecoveriesKnown := sender.hasAnswered || int(lastSequence) >= sender.confirmedCount
	return sender.id.Role == node.RoleLedger && areRecoveriesKnown && r.hasSameRecoveries(sender, math.MaxUint32)
}

func (r *Relay) updateDivergence(sender *peer) {
	wasDiverged := sender.isDiverged
	if sender.isDiverged = r.hasUnadoptedRecovery(sender, math.MaxUint32); sender.isDiverged && !wasDiverged {
		r.environment.Logger().Warn("ignoring a peer until enough matchers send its disaster recovery; if the network has run since that recovery, "+
			"keep the peer's data directory, which 'kiwara recover' needs once the matchers have lost theirs; move it away only if no matcher has ever started with that plan",
			"peer", sender.id, "required_matchers", r.config.Network.MaxFaulty()+1)
	}
}

// announceRecovery sends the newly adopted recovery at index to every peer, whatever its count, and hears those again that hold it.
func (r *Relay) announceRecovery(index int) {
	for i := range r.peers {
		r.sendRecovery(r.peers[i].id, index)
		r.updateDivergence(&r.peers[i])
	}
}
