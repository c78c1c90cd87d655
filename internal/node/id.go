package node

import "fmt"

// Role is the job of a node.
type Role uint8

// The roles of a network's nodes.
const (
	RoleMatcher Role = iota + 1
	RoleLedger
	RoleGateway
)

func (r Role) String() string {
	switch r {
	case RoleMatcher:
		return "matcher"
	case RoleLedger:
		return "ledger"
	case RoleGateway:
		return "gateway"
	}
	return fmt.Sprintf("role(%d)", uint8(r))
}

// ID names a node by its role and its index in the network's list for that role.
type ID struct {
	Role  Role
	Index int
}

// Matcher returns the ID of the matcher at index.
func Matcher(index int) ID { return ID{RoleMatcher, index} }

// Ledger returns the ID of the ledger node at index.
func Ledger(index int) ID { return ID{RoleLedger, index} }

// Gateway returns the ID of the gateway at index.
func Gateway(index int) ID { return ID{RoleGateway, index} }

func (id ID) String() string { return fmt.Sprintf("%s:%d", id.Role, id.Index) }
