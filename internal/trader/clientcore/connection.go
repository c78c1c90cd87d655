package clientcore

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	minReconnectDelay = 25 * time.Millisecond
	maxReconnectShift = 4
)

type phase uint8

const (
	phaseDisconnected phase = iota
	// phaseConnecting waits for Hello.
	phaseConnecting
	// phaseAuthenticating may send, and waits for the settlement stream to open.
	phaseAuthenticating
	phaseReady
)

type connectionState struct {
	phase        phase
	hasConnected bool
	failover     failoverOrder
	// failureCount counts the connections that failed since the last settled batch.
	failureCount int
	// silentTicks counts the ticks since the last frame, and probeTicks those since an unanswered probe.
	silentTicks, probeTicks int
	// isBusy is whether work was pending at the last tick that could have probed.
	isBusy  bool
	reveals revealHealth
}

func (c *Core) getGateway() int { return c.config.Gateways[c.connection.failover.index] }

func (c *Core) canSend() bool { return c.connection.phase >= phaseAuthenticating }

func (c *Core) connect() {
	c.connection.phase, c.connection.silentTicks, c.connection.probeTicks = phaseConnecting, 0, 0
	c.connection.reveals = revealHealth{connectedAt: c.environment.Now()}
	c.environment.Connect(c.getGateway())
}

// HandleDisconnect abandons the connection because of err and tries the next gateway: at once until
// each has failed, and then with a randomized exponential backoff.
func (c *Core) HandleDisconnect(err error) {
	state := &c.connection
	if state.phase == phaseDisconnected {
		return
	}
	c.environment.Disconnect()
	if c.config.OnConnection != nil {
		c.config.OnConnection(c.getGateway(), err)
	}
	state.phase = phaseDisconnected
	state.failover.advance(len(c.config.Gateways), state.failureCount == 0)
	state.failureCount++
	roundCount := state.failureCount / len(c.config.Gateways)
	if roundCount == 0 {
		c.connect()
		return
	}
	delay := minReconnectDelay << min(roundCount-1, maxReconnectShift)
	c.scheduleCall(delay/2+delay*time.Duration(drawUint16(c.environment))>>16, c.connect)
}

// HandleFrame processes an encoded ServerFrame.
func (c *Core) HandleFrame(encoded []byte) {
	c.connection.silentTicks, c.connection.probeTicks = 0, 0
	var frame kiwarav1.ServerFrame
	err := frame.UnmarshalVT(encoded)
	for i := 0; err == nil && i < len(frame.Messages) && c.connection.phase != phaseDisconnected; i++ {
		err = c.handleMessage(frame.Messages[i])
	}
	if err = cmp.Or(err, c.checkRevealHealth()); err != nil {
		c.HandleDisconnect(err)
	}
}

// handleMessage returns an error if the connection must be abandoned.
func (c *Core) handleMessage(message *kiwarav1.ServerMessage) error {
	if query := c.queries[message.RequestId]; query != nil {
		c.handleReply(query, message)
		return nil
	}
	if stream := c.streams[message.RequestId]; stream != nil {
		return c.handleStreamMessage(stream, message)
	}
	if message.RequestId != 0 {
		return nil // The request was cancelled.
	}
	switch body := message.Body.(type) {
	case *kiwarav1.ServerMessage_Hello:
		return c.handleHello(body.Hello)
	case *kiwarav1.ServerMessage_Authenticated:
		return c.handleCredentialFailures(body.Authenticated.Failures)
	case *kiwarav1.ServerMessage_Acknowledgments:
		return c.handleAcknowledgments(body.Acknowledgments)
	case *kiwarav1.ServerMessage_Refusal:
		return c.handleRefusal(body.Refusal)
	case *kiwarav1.ServerMessage_Progress:
		c.cutBatch = max(c.cutBatch, body.Progress.CutBatch)
	case *kiwarav1.ServerMessage_Error:
		return body.Error
	}
	return nil
}

func (c *Core) handleHello(hello *kiwarav1.Hello) error {
	network := c.config.Network
	if !bytes.Equal(hello.NetworkId, network.ID[:]) {
		return fmt.Errorf("gateway serves network %x, expected %s", hello.NetworkId, network.ID)
	}
	if c.connection.phase != phaseConnecting || len(hello.Challenge) != len(protocol.Challenge{}) {
		return fmt.Errorf("hello is repeated or its challenge has %d bytes, expected 32", len(hello.Challenge))
	}
	if err := c.adoptAmendments(hello.Amendments); err != nil {
		return err
	}
	c.cutBatch = max(c.cutBatch, hello.Progress.GetCutBatch())
	c.cutMonitor.currentAt = c.connection.reveals.connectedAt
	// A stream that starts in the future would skip the outcomes of new envelopes.
	if afterBatch := c.settlements.request.GetAfterBatch(); afterBatch > c.cutBatch {
		return fmt.Errorf("Config.AfterBatch is %d, but the gateway's last cut is %d", afterBatch, c.cutBatch)
	}
	c.connection.phase = phaseAuthenticating
	c.authenticate(protocol.Challenge(hello.Challenge))
	c.resendEnvelopes()
	c.resendRequests()
	return nil
}

// adoptAmendments verifies and applies the amendments that the network file does not have yet.
func (c *Core) adoptAmendments(amendments [][]byte) error {
	for len(c.config.Network.Amendments) < len(amendments) {
		previous := c.config.Network
		amended, err := c.proofs.amendNetwork(previous, amendments[len(previous.Amendments)])
		if err != nil {
			return err
		}
		c.config.Network = amended
		if c.usesAllGateways && len(amended.Gateways) > len(previous.Gateways) {
			c.config.Gateways = append(c.config.Gateways, len(previous.Gateways))
		}
	}
	return nil
}

// authenticate sends the credentials that have not been rejected, and selects their records.
func (c *Core) authenticate(challenge protocol.Challenge) {
	var credentials []*kiwarav1.Credential
	var traderIDs []uint32
	gatewayKey := c.config.Network.Gateways[c.getGateway()].Key
	for _, trader := range c.config.Traders {
		if c.findTrader(trader.ID).err != nil {
			continue
		}
		key := trader.Key.PublicKey()
		signed := trader.Key.Sign(protocol.AuthenticationDigest(c.config.Network, gatewayKey, challenge, trader.ID, key))
		credentials = append(credentials, &kiwarav1.Credential{Trader: uint32(trader.ID), Key: key[:], Signature: signed[:]})
		traderIDs = append(traderIDs, uint32(trader.ID))
	}
	for part := range slices.Chunk(credentials, kiwarav1.MaxCredentials) {
		body := &kiwarav1.ClientMessage_Authenticate{Authenticate: &kiwarav1.Authenticate{Credentials: part}}
		c.sendMessage(&kiwarav1.ClientMessage{MinBatch: c.settledBatch, Body: body})
	}
	if !c.config.Hooks.ForwardOnly {
		c.settlements.request.Traders = traderIDs
	}
}

// handleCredentialFailures stops c if a key is rejected on the first connection or no trader is
// left. Otherwise it drops the rejected traders, and the others continue on a new connection.
func (c *Core) handleCredentialFailures(failures []*kiwarav1.CredentialFailure) (err error) {
	for _, failure := range failures {
		err = fmt.Errorf("authenticate trader %d: %w", failure.Trader, failure.Error)
		trader := c.findTrader(protocol.TraderID(failure.Trader))
		if trader == nil || isTransient(failure.Error) {
			continue
		}
		trader.err = err
		c.abandonEnvelopes(err, func(envelope *Envelope) bool { return envelope.Trader == trader.ID })
		isAccepted := func(other Trader) bool { return c.findTrader(other.ID).err == nil }
		if !c.connection.hasConnected || !slices.ContainsFunc(c.config.Traders, isAccepted) {
			c.Stop(err)
		}
	}
	return err
}

func (c *Core) markReady() {
	c.connection.phase, c.connection.hasConnected = phaseReady, true
	if c.config.OnConnection != nil {
		c.config.OnConnection(c.getGateway(), nil)
	}
}

// sendMessage drops message while there is no connection; handleHello sends whatever is pending.
func (c *Core) sendMessage(message *kiwarav1.ClientMessage) {
	if !c.canSend() {
		return
	}
	frame, err := (&kiwarav1.ClientFrame{Messages: []*kiwarav1.ClientMessage{message}}).MarshalVT()
	if err != nil {
		panic(fmt.Errorf("encode ClientFrame: %w", err)) // The generated encoder has no failing case.
	}
	c.environment.Send(frame)
}
