package rest

import (
	"iter"

	"kiwara.example/kiwara/internal/protocol"
)

// operationSet has the operations of one request. Only list may be used without the sequencer's mutex.
type operationSet struct {
	list                                          []protocol.Operation
	isCancelOnly, isPlacementOnly, hasOrderCancel bool
	// closesOrders is set if list has a cancel of orders or a replace.
	closesOrders bool
	// index has the roles of each key of list. It is nil until a comparison needs it.
	index map[conflictKey]conflictRole
}

// conflictKey names what two operations can share: an order ID, the orders that pass a filter, or a kind of operation.
type conflictKey struct {
	kind                      protocol.OperationKind
	hasAccount, hasInstrument bool
	instrument                protocol.InstrumentID
	account                   protocol.AccountID
	orderID                   uint64
}

// conflictRole is a set of flags.
type conflictRole uint8

const (
	// roleAffected marks the keys by which another operation can change an operation's effect.
	roleAffected conflictRole = 1 << iota
	// roleCancels marks the key whose orders an operation cancels, and roleAffects those whose operations it changes otherwise.
	roleCancels
	roleAffects
	// roleTransfers marks the keys of a transfer's accounts.
	roleTransfers
)

func newOperationSet(operations []protocol.Operation) *operationSet {
	set := &operationSet{list: operations, isCancelOnly: true, isPlacementOnly: true}
	for i := range operations {
		kind := operations[i].Kind
		set.isCancelOnly = set.isCancelOnly && kind.IsCancel()
		set.isPlacementOnly = set.isPlacementOnly && kind == protocol.OperationPlaceOrder
		set.hasOrderCancel = set.hasOrderCancel || kind == protocol.OperationCancelOrder || kind == protocol.OperationCancelAll
		set.closesOrders = set.closesOrders || set.hasOrderCancel || kind == protocol.OperationReplaceOrder
	}
	return set
}

func newOrderIDKey(id uint64) conflictKey {
	return conflictKey{kind: protocol.OperationCancelOrder, orderID: id}
}

func newFilterKey(hasAccount bool, account protocol.AccountID, hasInstrument bool, instrument protocol.InstrumentID) conflictKey {
	key := conflictKey{kind: protocol.OperationCancelAll, hasAccount: hasAccount, hasInstrument: hasInstrument}
	if hasAccount {
		key.account = account
	}
	if hasInstrument {
		key.instrument = instrument
	}
	return key
}

func yieldConflictKeys(o *protocol.Operation, yield func(conflictKey, conflictRole) bool) bool {
	switch o.Kind {
	case protocol.OperationCancelOrder:
		return yield(newOrderIDKey(o.TargetOrderID), roleCancels)
	case protocol.OperationCancelAll:
		return yield(newFilterKey(o.FilterByAccount, o.Account, o.FilterByInstrument, o.Instrument), roleCancels)
	case protocol.OperationPlaceOrder, protocol.OperationReplaceOrder:
		for _, hasAccount := range [...]bool{false, true} {
			for _, hasInstrument := range [...]bool{false, true} {
				if !yield(newFilterKey(hasAccount, o.Order.Account, hasInstrument, o.Order.Instrument), roleAffected) {
					return false
				}
			}
		}
		return yield(newOrderIDKey(o.Order.ClientOrderID), roleAffected|roleAffects)
	case protocol.OperationTransfer:
		return yield(newFilterKey(true, o.Account, false, 0), roleTransfers) && yield(newFilterKey(true, o.Destination, false, 0), roleTransfers)
	default:
		return yield(conflictKey{kind: o.Kind}, roleAffected|roleAffects)
	}
}

func (s *operationSet) iterateKeys() iter.Seq2[conflictKey, conflictRole] {
	return func(yield func(conflictKey, conflictRole) bool) {
		for i := range s.list {
			if !yieldConflictKeys(&s.list[i], yield) {
				return
			}
		}
	}
}

// hasSharedKey reports whether a key has one of firstRoles in first and one of secondRoles in second.
// It indexes the longer list once, and then takes time in proportion to the shorter one.
func hasSharedKey(first *operationSet, firstRoles conflictRole, second *operationSet, secondRoles conflictRole) bool {
	if len(first.list) < len(second.list) {
		return hasSharedKey(second, secondRoles, first, firstRoles)
	}
	if first.index == nil {
		first.index = make(map[conflictKey]conflictRole, len(first.list))
		for key, role := range first.iterateKeys() {
			first.index[key] |= role
		}
	}
	for key, role := range second.iterateKeys() {
		if role&secondRoles != 0 && first.index[key]&firstRoles != 0 {
			return true
		}
	}
	return false
}

// hasConflict reports whether an operation of either set changes the effect of one of the other.
func hasConflict(first, second *operationSet) bool {
	const changingRoles = roleCancels | roleAffects | roleTransfers
	return hasSharedKey(first, changingRoles, second, roleAffected) || hasSharedKey(first, roleAffected, second, changingRoles)
}

func (s *operationSet) cancelsOrderOf(other *operationSet) bool {
	return s.hasOrderCancel && hasSharedKey(s, roleCancels, other, roleAffected)
}
