package governance

import (
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// A disaster recovery, or the first ledger change of its plan, takes the sequence number of the first amendment that it has lost. A node that has missed the recovery may
// hold such void amendments, with valid confirmations. The plan of a recovery that never happened has valid ones too, so f + 1
// matchers must send a recovery before a node adopts it, either to that node or to a ledger node that vouches for it.

const emptyDirectoryAdvice = "move its data directory away and start it with an empty one"

func isRecovery(amendment protocol.LiveAmendment) bool {
	return amendment.Change.Kind == protocol.ChangeRecovery
}

// conflictError says that received differs from the held amendment of its sequence number.
type conflictError struct{ received *protocol.LiveAmendment }

func (e conflictError) Error() string {
	return fmt.Sprintf("live amendment %d is %s from batch %d, unlike this node's", e.received.Sequence, e.received.Change.Kind, e.received.EffectiveBatch)
}

// sendLaterRecoveries sends a new peer the recoveries that its first update has no room for. If it
// holds void amendments, its count would otherwise pass for having them.
func (r *Relay) sendLaterRecoveries(to node.ID) {
	for index := maxMessageAmendments; index < r.confirmedCount; index++ {
		if isRecovery(r.amendments[index]) {
			r.sendRecovery(to, index)
		}
	}
}

// sendRecovery sends the recovery at index with the ledger changes before it, which its plan may have put in place of lost amendments.
func (r *Relay) sendRecovery(to node.ID, index int) {
	start, end := index, index+1
	for start > max(0, end-maxMessageAmendments) && r.amendments[start-1].Change.IsLedgerChange() {
		start--
	}
	r.sendUpdate(to, r.amendments[start:end])
}

// recordConflict notes that from has sent received, which differs from the held amendment of its sequence number.
func (r *Relay) recordConflict(from *peer, received *protocol.LiveAmendment) {
	isVouched := r.trustsRecoveriesOf(from)
	startsPlan := isRecovery(*received) || received.Change.IsLedgerChange() && from.isDiverged
	if from.id.Role != node.RoleMatcher && !isVouched || !startsPlan || len(received.Confirmations) <= r.config.Network.MaxFaulty() || r.voidErr != nil {
		return
	}
	senderCount := 0
	for i := range r.peers {
		sender := &r.peers[i]
		if sender.id == from.id && !isVouched && sender.conflictingRecovery == nil {
			sender.conflictingRecovery = received
		}
		if sender.conflictingRecovery != nil && sender.conflictingRecovery.HasSameContent(received) {
			senderCount++
		}
	}
	if senderCount <= r.config.Network.MaxFaulty() && !isVouched {
		return
	}
	keptCount, advice := int(received.Sequence)-1, "a restart discards them, unless amendment_files lists them"
	switch {
	case r.hasMovedShardsAfter(keptCount):
		advice = "they have changed its shards, so " + emptyDirectoryAdvice
	case r.mayHoldPlaceholdersOf(r.amendments[keptCount:]):
		advice = "they include another recovery, whose placeholders its logs may hold for settled batches, so " + emptyDirectoryAdvice
	default:
		r.validAmendments = append(slices.Clone(r.amendments[:keptCount]), *received)
	}
	r.voidErr = fmt.Errorf("a disaster recovery has voided this node's live amendments from %d on; %s", received.Sequence, advice)
}

// mayHoldPlaceholdersOf reports whether this is a ledger node and amendments include a recovery. No replay verifies a stored placeholder.
func (r *Relay) mayHoldPlaceholdersOf(amendments []protocol.LiveAmendment) bool {
	return r.config.ID.Role == node.RoleLedger && slices.ContainsFunc(amendments, isRecovery)
}

// checkStoredRecoveries returns an error if amendment_files contradicts stored at or before a recovery whose placeholders this node may hold.
func (r *Relay) checkStoredRecoveries(stored []protocol.LiveAmendment) error {
	for index := range min(len(stored), len(r.amendments)) {
		if !stored[index].HasSameContent(&r.amendments[index]) && r.mayHoldPlaceholdersOf(stored[index:]) {
			return fmt.Errorf("live amendment %d of amendment_files differs from the stored one, and this node's logs may hold the placeholders of another recovery; "+
				"correct amendment_files, or %s", index+1, emptyDirectoryAdvice)
		}
	}
	return nil
}

// hasMovedShardsAfter reports whether an amendment after the first keptCount has changed the shards of this ledger node.
// Its logs are then laid out for that placement.
func (r *Relay) hasMovedShardsAfter(keptCount int) bool {
	id, placements := r.config.ID, r.config.Network.ListPlacements()
	for _, amendment := range r.amendments[:keptCount] {
		if amendment.Change.Kind == protocol.ChangePlacement && len(placements) > 1 {
			placements = placements[1:]
		}
	}
	return id.Role == node.RoleLedger && slices.ContainsFunc(placements, func(placement *protocol.Placement) bool {
		return !slices.Equal(placement.ListShards(id.Index), placements[0].ListShards(id.Index))
	})
}

// stopAsVoid stores the valid amendments and fails the node, whose core cannot take back an amendment. It must be repeated while a write is in progress.
func (r *Relay) stopAsVoid() {
	if r.store.isBusy {
		return
	}
	r.store.isBusy = true
	if r.validAmendments == nil {
		r.environment.Fail(r.voidErr)
		return
	}
	var err error
	r.environment.Run(func() { err = WriteStored(r.config.FS, r.validAmendments) }, func() { r.environment.Fail(errors.Join(r.voidErr, err)) })
}
