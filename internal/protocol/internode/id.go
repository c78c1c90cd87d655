// Package internode defines how nodes name each other, and the frame and kinds of their messages.
// It imports no other package, so that both the formats and package node can use it.
package internode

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
	Role Role
	// Generation counts the live replacements of a ledger node's key, and is 0 for the other roles.
	// Each generation is a replica with its own link. The text of an ID omits it.
	Generation uint32
	Index      int
}

// Matcher returns the ID of the matcher at index.
func Matcher(index int) ID { return ID{Role: RoleMatcher, Index: index} }

// Ledger returns the ID of the ledger node at index, with its first key.
func Ledger(index int) ID { return ID{Role: RoleLedger, Index: index} }

// Gateway returns the ID of the gateway at index.
func Gateway(index int) ID { return ID{Role: RoleGateway, Index: index} }

// WithGeneration returns the ID of the same node with the key of generation.
func (id ID) WithGeneration(generation uint32) ID {
	id.Generation = generation
	return id
}

// Describe is String, followed by the generation unless that is 0.
func (id ID) Describe() string {
	if id.Generation == 0 {
		return id.String()
	}
	return fmt.Sprintf("%s (key generation %d)", id, id.Generation)
}

// Compare orders IDs by role, index and generation.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Role, other.Role), cmp.Compare(id.Index, other.Index), cmp.Compare(id.Generation, other.Generation))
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
