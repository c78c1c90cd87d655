// Package client is the Go SDK of the Kiwara exchange.
//
// One call places an order. The client seals it, verifies the matchers' acknowledgment, fails over
// between gateways without repeating its effect, and reports the settled outcome. It follows the
// network's reveal mode by itself: it either encrypts the order for the matchers' escrow, or reveals
// it once its batch's cut is final.
//
// Operations are sent at one of three levels:
//
//   - PlaceOrder, CancelOrder and Execute wait for settlement;
//   - Submit returns at once with a Submission to wait on;
//   - Enqueue needs no channel or goroutine per operation, and reports through Config.OnEnvelope.
//
// A Client is safe for concurrent use. The callbacks in Config run one at a time, in order, on a
// goroutine of their own, so they may call the client. Slow ones delay no reveal or reply. Above 16,384
// queued callbacks, settlements are fetched later, and above 2^20, operations are refused as overloaded.
package client

import (
	"context"
	"sync/atomic"

	"kiwara.example/kiwara/internal/trader/clientconn"
)

// Client is a connection to the exchange, on behalf of any number of traders.
type Client struct {
	connection  *clientconn.Client
	lastOrderID atomic.Uint64
	markets     marketCache
}

// Dial connects to a gateway and authenticates config.Traders. It keeps trying the gateways until
// one is ready, a key is rejected or ctx ends. ctx does not bound the client's lifetime.
func Dial(ctx context.Context, config Config) (*Client, error) {
	connection, err := clientconn.Dial(ctx, config.convert())
	if err != nil {
		return nil, err
	}
	return &Client{connection: connection, markets: marketCache{lock: make(chan struct{}, 1)}}, nil
}

// Drain waits until no operation is pending. Call it before Close, so that every admitted envelope
// is revealed and every outcome is known. A callback may call it, so it does not wait for callbacks: Close does.
func (c *Client) Drain(ctx context.Context) error { return c.connection.Drain(ctx) }

// Close disconnects and waits for the remaining callbacks, so a callback must not call it. Pending
// envelopes end as StatusUnknown or StatusRefused; one that is admitted and not yet revealed counts
// as withheld. Open orders stay open.
func (c *Client) Close() { c.connection.Close() }

// Done is closed when the client has stopped: after Close, or when all of its keys are rejected.
func (c *Client) Done() <-chan struct{} { return c.connection.Done() }

// Err returns the reason why the client stopped, or nil.
func (c *Client) Err() error { return c.connection.Err() }

// Network returns Config.Network with the amendments that the client has verified since.
func (c *Client) Network() *Network { return c.connection.Network() }

// ListServingGateways returns the indexes of the network's gateways, without those that are revoked or whose addition is still pending.
func (c *Client) ListServingGateways() []int { return c.connection.ListServingGateways() }

// CountServingGateways returns the length of ListServingGateways.
func (c *Client) CountServingGateways() int { return len(c.ListServingGateways()) }

// GetCertifiedCut returns the batch and the time of the latest cut whose certificate the client has verified.
func (c *Client) GetCertifiedCut() (batch uint64, timeMS int64) {
	header := c.connection.GetCertifiedCut()
	return header.Batch, header.TimeMS
}

// SettledBatch returns the highest settled batch that the client has seen. No later read is older.
func (c *Client) SettledBatch() uint64 { return c.connection.SettledBatch() }
