// Package clientcore is the trader's side of the protocol as a state machine without I/O. Package
// client runs it on a WebSocket, and the simulator on a simulated network.
//
// An operation joins its trader's open envelope. The envelope is sealed and submitted, and its body
// is revealed only after the Core has verified a cut certificate that admits it. The envelope's
// status becomes final at the first of these events:
//
//   - the settlement stream delivers its outcome;
//   - a certified verdict rejects it for good;
//   - every copy that was sent has been refused;
//   - the settlement stream passes its expiry batch without an outcome.
//
// When a connection fails, the Core connects to the next gateway and repeats everything that is
// pending: the same envelope bytes, reveals, queries, and each stream from its last batch.
//
// A Core is single-threaded. Callbacks run inside its methods and must not call it.
package clientcore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Environment is a Core's only access to the network, the clock and randomness. No method blocks
// or calls the Core before it returns.
type Environment interface {
	Now() time.Time
	// After calls callback after delay, serialized with the Core's methods.
	After(delay time.Duration, callback func())
	FillRandom(buffer []byte)
	// Connect opens a reliable, ordered connection. Its frames go to HandleFrame, and its failure,
	// including a failure to open, goes to HandleDisconnect.
	Connect(gateway int)
	// Send queues an encoded ClientFrame on the connection.
	Send(frame []byte)
	// Disconnect closes the connection, if there is one. Nothing more is delivered from it.
	Disconnect()
}

// Core is one client.
type Core struct {
	// OnAcknowledged, if set before Start, is called once an envelope's Acknowledgment is available.
	OnAcknowledged func(*Envelope)
	// Offload, if set before Start, calls work on another thread, and then done serialized with the
	// Core's methods. It lets one connection sign on several cores.
	Offload func(work, done func())

	environment Environment
	config      Config
	proofs      *ProofCache
	// traderIDs is sorted, and has the index of each trader in traders.
	traderIDs []protocol.TraderID
	traders   []traderState
	// usesAllGateways is set if Config.Gateways was left to its default.
	usesAllGateways bool
	// err is the reason why the Core stopped.
	err error

	connection connectionState
	bundler    bundlerState
	shedder    shedder
	cutMonitor cutMonitor

	// signing holds the sealed envelopes that wait for signatures, in nonce order.
	signing               []*signingJob
	pending               pendingList
	pendingOperationCount int

	lastRequestID uint64
	queries       map[uint64]*query
	streams       map[uint64]*stream
	settlements   *stream

	// cutBatch is a lower bound on the network's last cut.
	cutBatch uint64
	// settledBatch is the highest settled batch that any stream or reply has shown.
	settledBatch uint64
}

// New returns a Core that is idle until Start. Cores may share proofs.
func New(environment Environment, config Config, proofs *ProofCache) (*Core, error) {
	if config.Network == nil {
		return nil, errors.New("Config.Network is nil")
	}
	usesAllGateways := len(config.Gateways) == 0
	config.applyDefaults(environment)
	if err := config.validate(); err != nil {
		return nil, err
	}
	c := &Core{
		environment: environment, config: config, proofs: proofs, usesAllGateways: usesAllGateways,
		queries: map[uint64]*query{},
		streams: map[uint64]*stream{},
		bundler: bundlerState{nonceSuffix: uint64(drawUint16(environment)) % (1 << nonceSuffixBits)},
	}
	c.bundler.cutPhase.interval = config.Network.Parameters.BatchInterval()
	if err := c.addTraders(); err != nil {
		return nil, err
	}
	c.settlements = c.addStream(&kiwarav1.Subscribe{AfterBatch: config.AfterBatch, Canonical: true}, c.handleSettlement, c.Stop)
	c.settledBatch = c.settlements.request.GetAfterBatch()
	return c, nil
}

func (c *Core) addTraders() error {
	for i, trader := range c.config.Traders {
		if trader.Key == nil {
			return fmt.Errorf("Config.Traders[%d].Key is nil", i)
		}
		c.traderIDs = append(c.traderIDs, trader.ID)
	}
	slices.Sort(c.traderIDs)
	c.traders = make([]traderState, len(c.traderIDs))
	for _, trader := range c.config.Traders {
		state := c.findTrader(trader.ID)
		if state.Key != nil {
			return fmt.Errorf("Config.Traders lists trader %d twice", trader.ID)
		}
		state.Trader = trader
	}
	return nil
}

// findTrader returns nil if id is not in Config.Traders.
func (c *Core) findTrader(id protocol.TraderID) *traderState {
	if index, isFound := slices.BinarySearch(c.traderIDs, id); isFound {
		return &c.traders[index]
	}
	return nil
}

// Start connects to the first gateway.
func (c *Core) Start() {
	c.connect()
	c.scheduleTick()
	c.scheduleHeartbeat()
}

// Stop closes the connection, gives every pending envelope a final status, and ends the queries and
// streams with err. Later calls have no effect.
func (c *Core) Stop(err error) {
	if c.err != nil {
		return
	}
	c.err, c.connection.phase = err, phaseDisconnected
	c.environment.Disconnect()
	c.abandonEnvelopes(err, func(*Envelope) bool { return true })
	c.abortRequests(err)
}

// Err returns the reason why c stopped, or nil. A Core stops itself if its credentials are rejected.
func (c *Core) Err() error { return c.err }

// Network returns Config.Network with the amendments that c has verified since.
func (c *Core) Network() *protocol.Network { return c.config.Network }

// HasConnected reports whether a connection has ever been ready, which Submit requires.
func (c *Core) HasConnected() bool { return c.connection.hasConnected }

// SettledBatch returns the highest settled batch that c has seen.
func (c *Core) SettledBatch() uint64 { return c.settledBatch }

// CountPendingOperations returns the number of submitted operations without a final status.
func (c *Core) CountPendingOperations() int { return c.pendingOperationCount }

func (c *Core) observeSettled(batch uint64) {
	c.settledBatch, c.cutBatch = max(c.settledBatch, batch), max(c.cutBatch, batch)
}

// scheduleCall calls callback after delay, unless c has stopped by then.
func (c *Core) scheduleCall(delay time.Duration, callback func()) {
	c.environment.After(delay, func() {
		if c.err == nil {
			callback()
		}
	})
}

func drawUint16(environment Environment) uint16 {
	var random [2]byte
	environment.FillRandom(random[:])
	return binary.BigEndian.Uint16(random[:])
}

func newError(code kiwarav1.ErrorCode, format string, arguments ...any) *kiwarav1.Error {
	return &kiwarav1.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// isTransient reports whether another gateway, or a later attempt, may not fail with err.
func isTransient(err *kiwarav1.Error) bool {
	code := err.GetCode()
	return code == kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE || code == kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED ||
		code == kiwarav1.ErrorCode_ERROR_CODE_INTERNAL
}
