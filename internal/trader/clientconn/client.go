// Package clientconn runs a clientcore.Core on WebSockets and real time, for concurrent callers.
// Package client adds the public types to it.
//
// The callbacks of the Config run one at a time, in order, on a goroutine of their own.
package clientconn

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// ErrClosed is the cause of every failure after Client.Close.
var ErrClosed = errors.New("the client is closed")

// sharedProofs lets all clients of a process verify each cut certificate once.
var sharedProofs clientcore.ProofCache

// Client is a connection to one gateway at a time, on behalf of any number of traders.
type Client struct {
	callbacks  callbackQueue
	querySlots chan struct{}
	// connected is closed when the first connection is ready.
	connected chan struct{}
	// lifetime is cancelled, with the cause, when the core stops.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc

	// submitMutex is taken before mutex, so that at most one submission waits for that. A received frame would otherwise
	// wait behind every caller of a backlog, until the cut is too old to seal their operations.
	submitMutex sync.Mutex
	// mutex guards the remaining fields. It is held during every call to and from core.
	mutex   sync.Mutex
	core    *clientcore.Core
	signals map[*clientcore.Envelope]*Signals
	// connectionErrs holds the last failure of each gateway.
	connectionErrs map[int]error
	// applied holds the envelopes of one trader and batch that await signalApplied. It is empty while mutex is free.
	applied []*clientcore.Envelope
	// isBacklogged is set while resumeAfterBacklog waits.
	isBacklogged bool
	// isInTimer is set while a timer of core runs.
	isInTimer bool
	// drained is not nil while a Drain waits.
	drained chan struct{}
}

// Dial connects to a gateway and authenticates config.Traders. It keeps trying the gateways until
// one is ready, a key is rejected or ctx ends. ctx does not bound the client's lifetime.
func Dial(ctx context.Context, config clientcore.Config) (*Client, error) {
	c := &Client{
		querySlots: make(chan struct{}, querySlotCount),
		connected:  make(chan struct{}),
		signals:    map[*clientcore.Envelope]*Signals{}, connectionErrs: map[int]error{},
	}
	c.callbacks.changed.L = &c.callbacks.mutex
	core, err := clientcore.New(&environment{client: c, interceptor: getInterceptor(ctx)}, c.routeCallbacks(config), &sharedProofs)
	if err != nil {
		return nil, err
	}
	c.core = core
	c.lifetime, c.endLifetime = context.WithCancelCause(context.Background())
	c.runLocked(core.Start)
	select {
	case <-c.connected:
		return c, nil
	case <-c.Done():
	case <-ctx.Done():
		c.runLocked(func() {
			core.Stop(fmt.Errorf("no gateway is ready: %w", errors.Join(c.joinConnectionErrors(), ctx.Err())))
		})
	}
	return nil, c.Err()
}

func (c *Client) joinConnectionErrors() error {
	var errs []error
	for _, gateway := range slices.Sorted(maps.Keys(c.connectionErrs)) {
		errs = append(errs, c.connectionErrs[gateway])
	}
	return errors.Join(errs...)
}

// Drain waits until no operation is pending. Call it before Close, so that every admitted envelope
// is revealed and every outcome is known. A callback may call it, so it does not wait for callbacks: Close does.
func (c *Client) Drain(ctx context.Context) error {
	var drained chan struct{}
	c.runLocked(func() {
		if c.drained == nil {
			c.drained = make(chan struct{})
		}
		drained = c.drained
	})
	select {
	case <-drained:
		return c.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Client) signalIfDrained() {
	if c.drained != nil && c.core.CountPendingOperations() == 0 {
		close(c.drained)
		c.drained = nil
	}
}

// Close disconnects and waits for the remaining callbacks, so a callback must not call it. Pending
// envelopes end as StatusUnknown or StatusRefused; one that is admitted and not yet revealed counts
// as withheld. Open orders stay open.
func (c *Client) Close() {
	c.runLocked(func() { c.core.Stop(ErrClosed) })
	c.callbacks.waitForLength(0)
}

// Done is closed when the client has stopped: after Close, or when all of its keys are rejected.
func (c *Client) Done() <-chan struct{} { return c.lifetime.Done() }

// Err returns the reason why the client stopped, or nil.
func (c *Client) Err() error { return context.Cause(c.lifetime) }

// Network returns Config.Network with the amendments that the client has verified since.
func (c *Client) Network() (network *protocol.Network) {
	c.runLocked(func() { network = c.core.Network() })
	return network
}

// SettledBatch returns the highest settled batch that the client has seen. No later read is older.
func (c *Client) SettledBatch() (batch uint64) {
	c.runLocked(func() { batch = c.core.SettledBatch() })
	return batch
}

// GetCertifiedCut returns the latest cut header that the client has verified.
func (c *Client) GetCertifiedCut() (header protocol.CutHeader) {
	c.runLocked(func() { header = c.core.GetCertifiedCut() })
	return header
}

// GetSeenCut is clientcore.Core.GetSeenCut.
func (c *Client) GetSeenCut() (seen clientcore.SeenCut) {
	c.runLocked(func() { seen = c.core.GetSeenCut() })
	return seen
}

// ExpiryBatches returns Config.ExpiryBatches or its default.
func (c *Client) ExpiryBatches() uint64 { return c.core.ExpiryBatches() }

// IsSetupComplete reports whether the client has its standby connection and every trader's subkeys.
func (c *Client) IsSetupComplete() (isComplete bool) {
	c.runLocked(func() { isComplete = c.core.IsSetupComplete() })
	return isComplete
}

func (c *Client) runLocked(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action()
	c.signalApplied()
	if err := c.core.Err(); err != nil {
		c.endLifetime(err)
	}
	c.signalIfDrained()
}

// routeCallbacks returns user with callbacks that update c and queue the user's own.
func (c *Client) routeCallbacks(user clientcore.Config) clientcore.Config {
	routed, markConnected := user, sync.OnceFunc(func() { close(c.connected) })
	routed.OnEnvelope = func(envelope *clientcore.Envelope) {
		c.signalDone(envelope)
		if user.OnEnvelope != nil {
			c.callbacks.push(func() { user.OnEnvelope(envelope) })
		}
	}
	routed.OnConnection = func(gateway int, err error) {
		if err == nil {
			markConnected()
		} else {
			c.connectionErrs[gateway] = fmt.Errorf("gateway %d at %s: %w", gateway, c.core.ListGatewayAddresses(gateway)[0], err)
		}
		if user.OnConnection != nil {
			c.callbacks.push(func() { user.OnConnection(gateway, err) })
		}
	}
	if user.OnSettlement != nil {
		routed.OnSettlement = func(settlement *clientcore.Settlement) { c.callbacks.push(func() { user.OnSettlement(settlement) }) }
	}
	routed.OnAcknowledged, routed.SignLater = c.signalAcknowledged, c.signLater
	return routed
}
