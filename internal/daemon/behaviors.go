package daemon

import (
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// SetBehavior makes a node lie or flood in the named way, or behave correctly for "".
type SetBehavior func(name string) error

// Behaviors builds the nodes of a test network, which can misbehave on request. No other network calls it.
type Behaviors struct {
	// NewMatcher replaces matcher.New.
	NewMatcher func(environment node.Environment, config matcher.Config) (node.Core, SetBehavior)
	// WrapEnvironment wraps that of a gateway or a ledger node, whose highest batch getBatch returns.
	WrapEnvironment func(environment node.Environment, network *protocol.Network, id node.ID, key *signature.PrivateKey, getBatch func() uint64) (node.Environment, SetBehavior)
	// IsFlood reports whether a behavior leaves a backlog on the node's connections.
	IsFlood func(name string) bool
}

func (d *daemon) canMisbehave() bool { return d.behaviors != nil && d.network.Parameters.TestNetwork }
