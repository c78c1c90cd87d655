package loadgen

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/history"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// resendDelay makes a duplicate follow its original, as a retry does. A copy that
// joined an earlier batch would be acknowledged to a forwarder, which cannot reveal.
const resendDelay = 50 * time.Millisecond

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
		sealed := envelope.Envelope
		time.AfterFunc(resendDelay, func() { g.traders[sealed.Trader].forwarder.Forward(sealed) })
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
				Traders: credentials, Gateways: []int{gateway}, Hooks: client.Hooks{ForwardOnly: true},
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
