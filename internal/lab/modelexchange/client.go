package modelexchange

import (
	"context"
	"errors"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
)

// ErrKilled is the error of a client after Kill.
var ErrKilled = errors.New("the client's process was killed")

// Client has the methods of client.Client that the bridges use. It is safe for concurrent use.
type Client struct {
	exchange *Exchange
	config   client.Config
	done     chan struct{}
	// callbacksDone is closed after the last callback.
	callbacksDone chan struct{}

	err error
	// reconnectTime ends a failover.
	reconnectTime time.Time
	// streamBatch is the last batch that the stream has passed, and settledBatch the last that the client has seen.
	streamBatch, settledBatch uint64
	// pending lacks a final status at the client, and inFlight can still be admitted. Both are in nonce order.
	pending, inFlight []*envelope
	callbacks         []func()
	// omitsRecords makes the stream omit the next batch with records.
	omitsRecords bool
}

// Dial uses config.Traders, AfterBatch, OnEnvelope and OnSettlement. Close or Kill must follow.
func (e *Exchange) Dial(config client.Config) *Client {
	c := &Client{exchange: e, config: config, done: make(chan struct{}), callbacksDone: make(chan struct{})}
	e.update(func() {
		c.streamBatch, c.settledBatch = e.getLastBatch(), e.getLastBatch()
		if config.AfterBatch != nil {
			c.streamBatch = *config.AfterBatch
		}
		e.clients = append(e.clients, c)
		c.advanceStream()
	})
	go c.runCallbacks()
	return c
}

func (c *Client) runCallbacks() {
	defer close(c.callbacksDone)
	for {
		var callback func()
		_ = c.exchange.waitUntil(context.Background(), func() bool {
			if len(c.callbacks) > 0 {
				callback, c.callbacks = c.callbacks[0], c.callbacks[1:]
			}
			return callback != nil || c.err != nil
		})
		if callback == nil {
			return
		}
		callback()
	}
}

func (c *Client) isConnected() bool { return !time.Now().Before(c.reconnectTime) }

// advanceStream queues the callbacks of the batches so far, and refuses the envelopes that have waited too long.
func (c *Client) advanceStream() {
	if c.err != nil {
		return
	}
	c.finishEnvelopes(func(pending *envelope) bool {
		return !pending.refusalTime.IsZero() && !time.Now().Before(pending.refusalTime)
	})
	for c.isConnected() && c.streamBatch < c.exchange.getLastBatch() {
		c.streamBatch++
		c.settledBatch = max(c.settledBatch, c.streamBatch)
		settlement := c.exchange.selectRecords(c.streamBatch, c.config.Traders)
		if c.omitsRecords && len(settlement.Traders) > 0 {
			c.omitsRecords, settlement.Traders = false, nil
		}
		c.finishEnvelopes(func(pending *envelope) bool { return pending.isDecidedBy(c.streamBatch) })
		if c.config.OnSettlement != nil && (len(settlement.Traders) > 0 || c.streamBatch%maxSkippedBatches == 0) {
			c.callbacks = append(c.callbacks, func() { c.config.OnSettlement(settlement) })
		}
	}
}

func (c *Client) finishEnvelopes(isFinal func(*envelope) bool) {
	c.pending = slices.DeleteFunc(c.pending, func(pending *envelope) bool {
		if !isFinal(pending) {
			return false
		}
		pending.final = pending.buildFinal(c.err)
		if c.config.OnEnvelope != nil {
			c.callbacks = append(c.callbacks, func() { c.config.OnEnvelope(pending.final) })
		}
		return true
	})
}

// OmitRecords makes the stream lack the records of the next batch that has any, as that of a lying gateway can.
func (c *Client) OmitRecords() { c.exchange.update(func() { c.omitsRecords = true }) }

// Close ends the pending envelopes as unknown, and waits for the callbacks. The envelopes can still take effect.
func (c *Client) Close() {
	c.exchange.update(func() { c.stop(client.ErrClosed) })
	<-c.callbacksDone
}

// Kill is Close without a further callback, as at the end of a process.
func (c *Client) Kill() {
	c.exchange.update(func() {
		c.stop(ErrKilled)
		c.callbacks = nil
	})
}

func (c *Client) stop(cause error) {
	if c.err == nil {
		c.err = cause
		close(c.done)
		c.finishEnvelopes(func(*envelope) bool { return true })
	}
}

// Drain waits until no envelope is pending.
func (c *Client) Drain(ctx context.Context) error {
	return c.exchange.waitUntil(ctx, func() bool { return len(c.pending) == 0 })
}

// Done is closed by Close and Kill.
func (c *Client) Done() <-chan struct{} { return c.done }

// Err returns why the client stopped, or nil.
func (c *Client) Err() error {
	c.exchange.mutex.Lock()
	defer c.exchange.mutex.Unlock()
	return c.err
}

// Network returns the network of the genesis.
func (c *Client) Network() *client.Network { return c.exchange.network }

// ListServingGateways returns the genesis's gateways, which all give the same answers.
func (c *Client) ListServingGateways() []int { return c.exchange.network.ListServingGateways(0) }

// SettledBatch returns the highest batch that the client has seen.
func (c *Client) SettledBatch() uint64 {
	batch, _ := c.GetCertifiedCut()
	return batch
}

// GetSeenCut returns the result of GetCertifiedCut. No batch of an Exchange is ever lost.
func (c *Client) GetSeenCut() (seen client.SeenCut) {
	seen.Batch, seen.TimeMS = c.GetCertifiedCut()
	return seen
}

// GetCertifiedCut returns SettledBatch and its time, because a batch settles at its cut.
func (c *Client) GetCertifiedCut() (batch uint64, timeMS int64) {
	c.exchange.mutex.Lock()
	defer c.exchange.mutex.Unlock()
	if c.settledBatch == 0 {
		return 0, 0
	}
	return c.settledBatch, c.exchange.history[c.settledBatch-1].TimeMS
}

// CheckNotLost asks the network of the genesis, which has no recoveries.
func (c *Client) CheckNotLost(batch uint64) error { return c.exchange.network.CheckNotLost(batch) }
