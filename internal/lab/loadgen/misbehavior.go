package loadgen

import (
	"context"
	"math/rand/v2"
	"slices"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// chooseBehavior is a function of the seed, the trader and the intended time of
// the envelope's first operation. The last third of invalid_share, orders
// without funds, is chosen by workload.Trader.
func (g *Generator) chooseBehavior(envelope *client.Envelope) history.Behavior {
	load := g.options.Workload
	var source rand.PCG
	source.Seed(load.Seed<<32^uint64(envelope.Trader), uint64(envelope.Tags[0]))
	draw := float64(source.Uint64()>>11) / (1 << 53)
	for behavior, share := range [...]float64{
		history.BehaviorDuplicated:   load.DuplicateShare,
		history.BehaviorWithheld:     load.WithheldShare,
		history.BehaviorLateReveal:   load.LateRevealShare,
		history.BehaviorBadSignature: load.InvalidShare / 3,
		history.BehaviorBadReveal:    load.InvalidShare / 3,
	} {
		if draw -= share; draw < 0 {
			return history.Behavior(behavior)
		}
	}
	return history.BehaviorHonest
}

func (g *Generator) interceptEnvelope(envelope *client.Envelope) (fault client.Fault) {
	switch g.chooseBehavior(envelope) {
	case history.BehaviorDuplicated:
		sender := &g.traders[envelope.Trader]
		g.sealers.Store(envelope.ID, sender.connection)
		sender.forwarder.Forward(envelope.Envelope)
	case history.BehaviorWithheld:
		fault.WithholdReveal = true
	case history.BehaviorLateReveal:
		fault.RevealDelay = g.options.Workload.LateRevealDelay()
	case history.BehaviorBadSignature:
		fault.CorruptSignature = true
	case history.BehaviorBadReveal:
		fault.CorruptReveal = true
	}
	return fault
}

// relayAcknowledgments passes a forwarder's verdicts to the connections that can reveal the envelopes.
func (g *Generator) relayAcknowledgments(message *kiwarav1.Acknowledgments) {
	sealers := map[*connection]struct{}{}
	for id := range slices.Chunk(message.EnvelopeIds, len(protocol.Hash{})) {
		if sealer, found := g.sealers.Load(protocol.Hash(id)); found {
			sealers[sealer.(*connection)] = struct{}{}
		}
	}
	for sealer := range sealers {
		_ = sealer.client.AcceptAcknowledgments(message) // The forwarder has verified message.
	}
}

// dialForwarders authenticates each trader at the gateway after its first choice.
func (g *Generator) dialForwarders(ctx context.Context) error {
	gatewayCount := len(g.options.Network.Gateways)
	credentialsByGateway := make([][]client.Trader, gatewayCount)
	for _, connection := range g.connections {
		gateway := (connection.listGateways()[0] + 1) % gatewayCount
		credentialsByGateway[gateway] = append(credentialsByGateway[gateway], connection.credentials...)
	}
	for gateway, allCredentials := range credentialsByGateway {
		for credentials := range slices.Chunk(allCredentials, kiwarav1.MaxCredentials) {
			forwarder, err := g.dialClient(ctx, client.Config{
				Traders: credentials, Gateways: []int{gateway},
				Hooks: client.Hooks{ForwardOnly: true, OnAcknowledgments: g.relayAcknowledgments},
			})
			if err != nil {
				return err
			}
			g.forwarders = append(g.forwarders, forwarder)
			for _, credential := range credentials {
				g.traders[credential.ID].forwarder = forwarder
			}
		}
	}
	return nil
}
