package loadgen

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// chooseBehavior is a function of the seed, the trader and the nonce.
// The last third of invalid_share, orders
// without funds, is chosen by workload.Trader.
func (g *Generator) chooseBehavior(key traderfault.EnvelopeKey) history.Behavior {
	load := g.options.Workload
	var source rand.PCG
	source.Seed(load.Seed<<32^uint64(key.Trader), key.Nonce)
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

func (g *Generator) chooseFault(key traderfault.EnvelopeKey) traderfault.Fault {
	behavior := g.chooseBehavior(key)
	// A second connection would authenticate a cold trader before its first operation.
	if behavior == history.BehaviorDuplicated && g.traders[key.Trader].connection.cold != nil {
		behavior = history.BehaviorHonest
	}
	return traderfault.Fault{Behavior: behavior, RevealDelay: g.options.Workload.LateRevealDelay()}
}

// injectFaults is the clientconn.Interceptor of a trading connection.
func (c *connection) injectFaults(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
	return func(frame []byte) {
		c.deliver = &deliver
		c.injector.SendFrame(frame, send)
	}, deliver
}

func (c *connection) forwardIfDuplicated(envelope *protocol.Envelope, fault traderfault.Fault) {
	g := c.generator
	if sender := &g.traders[envelope.Trader]; sender.duplicates.observeSubmission(envelope, fault.Behavior == history.BehaviorDuplicated) {
		g.sealers.Store(envelope.ID(g.options.Network), c.deliver)
		sender.forwarder.Forward(envelope)
	}
}

// forwardDeferredDuplicate sends only a copy of the admitted version of finished, which gets its earlier verdict.
func (c *connection) forwardDeferredDuplicate(finished *clientcore.Envelope) {
	g := c.generator
	sender := &g.traders[finished.Trader]
	duplicate, isDeferred := sender.duplicates.observeFinalStatus(finished.Nonce)
	if isDeferred && finished.Verdict.Code == protocol.VerdictAdmitted && duplicate.ID(g.options.Network) == finished.ID {
		sender.forwarder.Forward(&duplicate)
	}
}

// relayAcknowledgments passes a forwarder's verdicts to the connections that can reveal the envelopes. A copy
// can join an earlier batch than its original, whose own acknowledgment then arrives after the reveal window.
func (g *Generator) relayAcknowledgments(message *kiwarav1.ServerMessage) {
	sealers := map[*func([]byte)]struct{}{}
	for id := range slices.Chunk(message.GetAcknowledgments().EnvelopeIds, len(protocol.Hash{})) {
		if sealer, found := g.sealers.Load(protocol.Hash(id)); found {
			sealers[sealer.(*func([]byte))] = struct{}{}
		}
	}
	frame, _ := (&kiwarav1.ServerFrame{Messages: []*kiwarav1.ServerMessage{message}}).MarshalVT() // The encoder has no failing case.
	for deliver := range sealers {
		(*deliver)(frame)
	}
}

// dialForwarders authenticates each trader at the gateway after its first choice.
func (g *Generator) dialForwarders(ctx context.Context) error {
	gatewayCount := len(g.options.Network.Gateways)
	credentialsByGateway := make([][]clientcore.Trader, gatewayCount)
	for _, connection := range g.connections {
		gateway := (connection.listGateways()[0] + 1) % gatewayCount
		credentialsByGateway[gateway] = append(credentialsByGateway[gateway], connection.credentials...)
	}
	var mutex sync.Mutex
	dials, ctx := errgroup.WithContext(ctx)
	// A gateway must check each forwarder's thousands of credentials within the SDK's handshake timeout.
	const maxConcurrentForwarderDials = 3
	dials.SetLimit(maxConcurrentForwarderDials)
	for gateway, allCredentials := range credentialsByGateway {
		// These traders are at the site of their first choice, the previous gateway.
		sender := &connection{generator: g, index: uint32((gateway + gatewayCount - 1) % gatewayCount)}
		for credentials := range slices.Chunk(allCredentials, kiwarav1.MaxCredentials) {
			dials.Go(func() error {
				ctx, cancel := context.WithTimeout(clientconn.WithInterceptor(ctx, sender.delayFrames), dialTimeout)
				defer cancel()
				config := clientcore.Config{Network: g.options.Network, Traders: credentials, Gateways: []int{gateway}}
				forwarder, err := traderfault.DialForwarder(ctx, config, g.relayAcknowledgments)
				if err != nil {
					return err
				}
				mutex.Lock()
				defer mutex.Unlock()
				g.forwarders = append(g.forwarders, forwarder)
				for _, credential := range credentials {
					g.traders[credential.ID].forwarder = forwarder
				}
				return nil
			})
		}
	}
	return dials.Wait()
}
