package protocol

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// MaxRoleHolders bounds the traders that hold one role.
const MaxRoleHolders = 32

// Role is the right to send some administrative operations. Before rules 5, the administrator alone holds each.
type Role uint8

// The roles. The zero Role is that of an operation which is not administrative.
const (
	RoleOperations Role = iota + 1
	RoleListing
	RoleCompliance
	RoleGovernance
	LastRole = RoleGovernance
)

var roleNames = []string{RoleOperations: "operations", RoleListing: "listing", RoleCompliance: "compliance", RoleGovernance: "governance"}

func (r Role) String() string { return formatEnum(r, roleNames) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Role) UnmarshalText(text []byte) error {
	index := slices.Index(roleNames, string(text))
	if index < int(RoleOperations) {
		return fmt.Errorf("role is %.40q, expected one of %q", text, roleNames[RoleOperations:])
	}
	*r = Role(index)
	return nil
}

func readRole(decoder *codec.Decoder) Role { return readEnum[Role](decoder, "role", roleNames) }

// GetRole returns the role that o needs, or 0.
func (o *Operation) GetRole() Role {
	switch o.Kind {
	case OperationSetHalt, OperationSetHaltAll, OperationSchedulePhase:
		return RoleOperations
	case OperationRegisterTrader, OperationRegisterAsset, OperationListInstrument, OperationSetLimit, OperationSetMarket:
		return RoleListing
	case OperationSetSuspension, OperationForceTransfer:
		return RoleCompliance
	case OperationSetAccountStatus:
		if o.Flag == AccountFrozen {
			return RoleCompliance
		}
	case OperationSetRole, OperationSetThreshold:
		return RoleGovernance
	}
	return 0
}

// IsProtective reports whether one holder of its role may send o, whatever the threshold.
func (o *Operation) IsProtective() bool {
	switch o.Kind {
	case OperationSetHalt, OperationSetHaltAll:
		return o.Halted
	case OperationSetSuspension:
		return o.Suspended
	case OperationSetAccountStatus:
		return o.Enabled
	}
	return false
}

// RoleHolders says who holds one role.
type RoleHolders struct {
	// Threshold is the number of holders that must approve a proposal.
	Threshold int
	// Traders is increasing.
	Traders []TraderID
}

// RoleTable is indexed by Role. It is immutable, so states share it.
type RoleTable [LastRole + 1]RoleHolders

// NewRoleTable returns the initial table, in which administrator alone holds every role.
func NewRoleTable(administrator TraderID) *RoleTable {
	var table RoleTable
	for role := RoleOperations; role <= LastRole; role++ {
		table[role] = RoleHolders{1, []TraderID{administrator}}
	}
	return &table
}

// IsInitial reports whether t equals NewRoleTable(administrator).
func (t *RoleTable) IsInitial(administrator TraderID) bool {
	return !slices.ContainsFunc(t[RoleOperations:], func(holders RoleHolders) bool {
		return holders.Threshold != 1 || !slices.Equal(holders.Traders, []TraderID{administrator})
	})
}

// HasRole reports whether trader holds role.
func (t *RoleTable) HasRole(trader TraderID, role Role) bool {
	return slices.Contains(t[role].Traders, trader)
}

// HasAnyRole reports whether trader holds a role.
func (t *RoleTable) HasAnyRole(trader TraderID) bool {
	return slices.ContainsFunc(t[:], func(holders RoleHolders) bool { return slices.Contains(holders.Traders, trader) })
}

// IsApprover reports whether trader holds a role that needs several approvals.
func (t *RoleTable) IsApprover(trader TraderID) bool {
	return slices.ContainsFunc(t[:], func(holders RoleHolders) bool {
		return holders.Threshold > 1 && slices.Contains(holders.Traders, trader)
	})
}

// ApplyChange returns the table after a successful OperationSetRole or OperationSetThreshold.
func (t *RoleTable) ApplyChange(operation *Operation) *RoleTable {
	changed := *t
	holders := &changed[operation.Role]
	index, isHeld := slices.BinarySearch(holders.Traders, operation.Trader)
	switch {
	case operation.Kind == OperationSetThreshold:
		holders.Threshold = int(operation.Amount)
	case operation.Enabled && !isHeld:
		holders.Traders = slices.Insert(slices.Clone(holders.Traders), index, operation.Trader)
	case !operation.Enabled && isHeld:
		holders.Traders = slices.Concat(holders.Traders[:index], holders.Traders[index+1:])
	}
	return &changed
}

// Append appends the canonical bytes of t.
func (t *RoleTable) Append(buffer []byte) []byte {
	for _, holders := range t[RoleOperations:] {
		buffer = appendTraderIDs(codec.AppendCount(buffer, holders.Threshold), holders.Traders)
	}
	return buffer
}

// ReadRoleTable reads what RoleTable.Append wrote.
func ReadRoleTable(decoder *codec.Decoder) *RoleTable {
	var table RoleTable
	for role := RoleOperations; role <= LastRole; role++ {
		table[role] = RoleHolders{decoder.Int(MaxRoleHolders), readTraderIDs(decoder)}
	}
	return &table
}

func appendTraderIDs(buffer []byte, traders []TraderID) []byte {
	return codec.AppendList(buffer, traders, func(trader *TraderID, buffer []byte) []byte { return appendUvarint(buffer, *trader) })
}

func readTraderIDs(decoder *codec.Decoder) []TraderID {
	return codec.ReadBoundedList(decoder, MaxRoleHolders, func(decoder *codec.Decoder) TraderID { return TraderID(decoder.Uvarint32()) })
}
