package node

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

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

// MarshalText implements encoding.TextMarshaler.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Role) UnmarshalText(text []byte) error {
	for role := RoleMatcher; role <= RoleGateway; role++ {
		if role.String() == string(text) {
			*r = role
			return nil
		}
	}
	return fmt.Errorf("role is %.40q, expected matcher, ledger or gateway", text)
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

// Compare orders IDs by role and index.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Role, other.Role), cmp.Compare(id.Index, other.Index))
}

func (id ID) String() string { return fmt.Sprintf("%s:%d", id.Role, id.Index) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error {
	roleText, indexText, _ := strings.Cut(string(text), ":")
	index, err := strconv.ParseUint(indexText, 10, 16)
	if err != nil {
		return fmt.Errorf("node is %.40q, expected ROLE:INDEX such as matcher:3", text)
	}
	id.Index = int(index)
	return id.Role.UnmarshalText([]byte(roleText))
}
