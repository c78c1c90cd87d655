package checker

import (
	"fmt"

	"kiwara.example/kiwara/internal/protocol"
)

// recordGroup is a run of a trader's records in one batch. The groups follow each other in this order.
type recordGroup int

const (
	groupOutcomes recordGroup = iota
	groupOrderEvents
	groupMovements
	groupRegistryChanges
	groupPostings
	groupCount
)

var groupNames = [groupCount]string{"outcomes", "order events", "movements", "registry changes", "postings"}

func findGroup(kind protocol.RecordKind) recordGroup {
	switch kind {
	case protocol.RecordOutcome:
		return groupOutcomes
	case protocol.RecordMovement:
		return groupMovements
	case protocol.RecordKeyAdded, protocol.RecordKeyRevoked, protocol.RecordLimitChanged, protocol.RecordStatusChanged, protocol.RecordPhaseScheduled,
		protocol.RecordAccountStatusChanged, protocol.RecordHolderChanged, protocol.RecordAdminAction, protocol.ExtensionLaterLimit:
		return groupRegistryChanges
	case protocol.RecordPosting:
		return groupPostings
	}
	return groupOrderEvents
}

// recordOrder summarizes the order of a trader's records. The market rules leave open the order of the
// fills and closures between two operations, of movements and, since it depends on the shards, of postings.
type recordOrder struct {
	// positions counts each group's records whose order is defined.
	positions [groupCount]uint64
	// digests sums each group's hashes, weighted by their positions.
	digests [groupCount]uint64

	lastGroup recordGroup
	// lastFillID is the order of the previous record if followsFill is set.
	lastFillID  uint64
	followsFill bool
	// closedIDs holds the orders that were closed and not opened again.
	closedIDs map[uint64]bool
	// misplacement describes a record that no valid order allows at its position.
	misplacement string
}

func (o *recordOrder) addHash(kind protocol.RecordKind, hash uint64) {
	group := findGroup(kind)
	// An odd weight loses no bit of the hash.
	o.digests[group] += hash * (2*o.positions[group] + 1)
	switch kind {
	case protocol.RecordFill, protocol.RecordFeeRefund, protocol.RecordOrderClosed, protocol.RecordMovement, protocol.RecordPosting:
	default:
		o.positions[group]++
	}
}

// checkPosition takes each received record.
func (o *recordOrder) checkPosition(record *protocol.Record) {
	group := findGroup(record.Kind)
	switch {
	case group < o.lastGroup:
		o.misplacement = fmt.Sprintf("received %v after its %s", record, groupNames[o.lastGroup])
	case record.Kind == protocol.RecordFill && o.closedIDs[record.Fill.ClientOrderID]:
		o.misplacement = fmt.Sprintf("received %v after the closure of its order", record)
	case record.Kind == protocol.RecordFeeRefund && (!o.followsFill || o.lastFillID != record.Refund.ClientOrderID):
		o.misplacement = fmt.Sprintf("received %v apart from its fill", record)
	case record.Kind == protocol.RecordOrderOpened:
		delete(o.closedIDs, record.Order.ClientOrderID)
	case record.Kind == protocol.RecordOrderClosed:
		if o.closedIDs == nil {
			o.closedIDs = map[uint64]bool{}
		}
		o.closedIDs[record.Closure.ClientOrderID] = true
	}
	o.lastGroup, o.followsFill, o.lastFillID = group, record.Kind == protocol.RecordFill, record.Fill.ClientOrderID
}

// describeDifference takes the order of the same records in the model, which interleaves the groups. It returns "" if they agree.
func (o *recordOrder) describeDifference(expected *recordOrder) string {
	if o.misplacement != "" {
		return o.misplacement
	}
	for group := range groupCount {
		if o.digests[group] != expected.digests[group] {
			return fmt.Sprintf("received its %s in the wrong order", groupNames[group])
		}
	}
	return ""
}
