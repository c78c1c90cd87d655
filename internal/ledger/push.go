package ledger

import (
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// maxInlineValidationBytes is the size up to which validating a batch costs less than waking a thread.
const maxInlineValidationBytes = 32 << 10

// push is an encoded excerpt and its destination.
type push struct {
	gateway node.ID
	message node.Message
}

// validateAndPush validates entries, sends their excerpts to the subscribed gateways, and calls done.
func (n *Node) validateAndPush(entries []*ledgerrpc.Entry, done func()) {
	subscriptions, settledBatch := maps.Clone(n.subscriptions), n.getProvenSettledBatch()
	var pushes []push
	var err error
	work := func() {
		for i := 0; i < len(entries) && err == nil; i++ {
			var excerpt *ledgerrpc.Excerpt
			if excerpt, err = n.store.validator.Validate(entries[i]); err == nil && entries[i].Batch() > settledBatch {
				pushes = appendPushes(pushes, excerpt, subscriptions)
			}
		}
	}
	finish := func() {
		if err != nil {
			n.failOnContradiction(fmt.Errorf("certified result is invalid: %w", err))
			return
		}
		for _, push := range pushes {
			n.environment.Send(push.gateway, push.message)
		}
		done()
	}
	if len(entries) > 1 || entries[0].DataBytes() > maxInlineValidationBytes {
		n.environment.Run(work, finish)
		return
	}
	work()
	finish()
}

func appendPushes(pushes []push, excerpt *ledgerrpc.Excerpt, subscriptions map[int]*ledgerrpc.Subscription) []push {
	for _, gateway := range slices.Sorted(maps.Keys(subscriptions)) {
		pushes = append(pushes, push{node.Gateway(gateway), excerpt.Select(subscriptions[gateway]).Message()})
	}
	return pushes
}

// getProvenSettledBatch relies on matchers not cutting more than MaxUnsettledBatches above the watermark.
func (n *Node) getProvenSettledBatch() uint64 {
	return n.certifiedBatch - min(n.certifiedBatch, n.network.Parameters.MaxUnsettledBatches)
}

func (n *Node) handleSubscription(gateway node.ID, payload []byte) error {
	subscription, err := ledgerrpc.DecodeSubscription(payload)
	switch {
	case err != nil:
	case subscription.Batch != 0:
		n.serveBatch(gateway, subscription.Batch, func(entry *ledgerrpc.Entry) (node.Message, error) {
			excerpt, err := ledgerrpc.NewExcerpt(entry.SelectShards(subscription.Shards), nil)
			if err != nil {
				return node.Message{}, err
			}
			return excerpt.Select(subscription).Message(), nil
		})
	case len(subscription.Shards) == 0:
		delete(n.subscriptions, gateway.Index)
	default:
		n.subscriptions[gateway.Index] = subscription
	}
	return err
}
