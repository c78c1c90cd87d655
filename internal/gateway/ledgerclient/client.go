// Package ledgerclient is the gateway's end of settlement. It computes the watermark,
// hands out the settled batches in order, and reads state and history from the
// ledger nodes.
//
// For each shard the Feed subscribes to two of three replicas, with a filter for the sections
// that the gateway's clients need. Each pushes that excerpt of each slice
// while syncing it, so the excerpts are normally present when the watermark reaches
// their batch. Missing ones are fetched from a replica that has announced the batch.
// Only PeekComplete exposes anything above the watermark.
//
// A Client performs no I/O. Call its methods, and those of its parts, on the event loop. A read calls its
// done callback exactly once, on the event loop, possibly before returning.
package ledgerclient

import (
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/fragment"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Client is one gateway's view of the ledger. It passes the events of the ledger links to its parts.
type Client struct {
	Replicas *Replicas
	Feed     *Feed
	Reader   *Reader

	environment *fragment.Fragmenter
	subscriber  *subscriber
	requester   *requester
}

// New returns the Client of the gateway at index gateway. It calls onProgress
// when it becomes ready, when the watermark rises, and when a batch is complete.
func New(environment node.Environment, network *protocol.Network, gateway int, onProgress func()) *Client {
	c := &Client{environment: fragment.NewFragmenter(environment, network.MaxFaulty())}
	c.Replicas = newReplicas(c.environment, network, gateway)
	c.subscriber = &subscriber{environment: c.environment, network: network, replicas: c.Replicas}
	c.requester = newRequester(c.environment, network, c.Replicas)
	c.Feed = &Feed{environment: c.environment, network: network, replicas: c.Replicas, subscriber: c.subscriber, onProgress: onProgress, pending: map[uint64]*pendingBatch{}}
	c.Reader = &Reader{network: network, replicas: c.Replicas, requester: c.requester}
	return c
}

// Start starts the Client's timer. Call it once, before every other method.
func (c *Client) Start() {
	// A random first ID keeps a reply to an earlier process from matching.
	c.requester.nextRequestID = node.DrawUint64(c.environment)
	c.subscriber.setFirstFilterVersion(c.requester.nextRequestID / 2)
	c.repeatSubscriptions()
}

func (c *Client) repeatSubscriptions() {
	c.requester.resetQueryReplicas()
	c.subscriber.sendSubscriptions(func(node.ID, []int) bool { return true })
	c.environment.After(subscriptionInterval, c.repeatSubscriptions)
}

// HandleMessage handles any message from a ledger node.
func (c *Client) HandleMessage(from node.ID, message node.Message) {
	if err := c.dispatchMessage(from, message); err != nil {
		node.DropMessage(c.environment, from, err)
	}
}

func (c *Client) dispatchMessage(from node.ID, message node.Message) error {
	if from.Role != node.RoleLedger {
		return errors.New("sender is not a ledger node")
	}
	switch message, isComplete := c.environment.Reassemble(from, message); {
	case !isComplete:
		return nil
	case message.Kind == ledgerrpc.KindProgress:
		return c.handleProgress(from, message.Payload)
	case message.Kind == ledgerrpc.KindExcerpt:
		return c.Feed.handleExcerpt(message.Payload)
	case message.Kind == ledgerrpc.KindReply:
		c.requester.handleReply(from, message.Payload)
		return nil
	}
	return fmt.Errorf("unexpected message kind %d", message.Kind)
}

// HandleConnection records the state of a link. It ignores other roles than ledger.
func (c *Client) HandleConnection(peer node.ID, connected bool) {
	if peer.Role != node.RoleLedger {
		return
	}
	c.Replicas.setConnected(peer, connected)
	c.subscriber.updateSubscriptions()
}

func (c *Client) handleProgress(ledger node.ID, payload []byte) error {
	progress, err := ledgerrpc.DecodeProgress(payload)
	if err != nil {
		return err
	}
	watermark := c.Replicas.watermark
	previousLayout, previousBatch, wasReady := watermark.LayoutVersion(), watermark.Batch(), c.Replicas.isReady
	hasAdvanced := c.Replicas.recordProgress(ledger, progress)
	if watermark.LayoutVersion() != previousLayout {
		c.subscriber.updateSubscriptions()
	}
	c.Feed.followWatermark(previousBatch, wasReady, hasAdvanced)
	return nil
}
