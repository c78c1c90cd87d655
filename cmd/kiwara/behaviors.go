package main

import (
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/daemon"
	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// byzantineBehaviors lets the demo and the workloads make the nodes of a test network lie and flood.
var byzantineBehaviors = &daemon.Behaviors{
	NewMatcher: func(environment node.Environment, config matcher.Config) (node.Core, daemon.SetBehavior) {
		core := byzantine.New(environment, config)
		return core, core.SetBehavior
	},
	WrapEnvironment: func(environment node.Environment, network *protocol.Network, id node.ID, key *signature.PrivateKey, getBatch func() uint64) (node.Environment, daemon.SetBehavior) {
		replayer := byzantine.NewReplayer(environment, network, id, key, getBatch)
		return replayer, replayer.SetBehavior
	},
	IsFlood: func(name string) bool { return byzantine.IsFlood(name) || name == byzantine.ChunkFlood },
}
