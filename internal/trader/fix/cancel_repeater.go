package fix

import (
	"sync"

	"github.com/quickfixgo/enum"

	"kiwara.example/kiwara/client"
)

// cancelRepeater sends cancels that are not requests: they have no answer, need no journal, and are repeated until the
// settlement stream closes the order.
type cancelRepeater struct {
	mutex sync.Mutex
	// cancels has, by OrderID, the last cancel that is not known to have failed.
	cancels map[uint64]sentCancel
}

type sentCancel struct {
	// afterBatch had settled when it was sent.
	afterBatch uint64
	// targetID was the chain's current version, and isPendingNew its status.
	targetID     uint64
	isPendingNew bool
}

type enqueueFunc func(tag int64, operations []client.Operation) error

func (b *bridge) enqueueOperations(tag int64, operations []client.Operation) error {
	return b.client.Enqueue(b.Trader.ID, tag, operations...)
}

// sendDueCancels passes enqueue the cancels that are due, until it fails. A tag is the negated OrderID. It returns the
// number of orders from listOrders, which it calls under r.mutex.
func (r *cancelRepeater) sendDueCancels(j *journal, listOrders func(*state) []*order, settledBatch uint64, enqueue enqueueFunc) int {
	type dueCancel struct {
		orderID    uint64
		sent       sentCancel
		operations []client.Operation
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var due []dueCancel
	orderCount := readState(j, func(s *state) int {
		orders := listOrders(s)
		for _, o := range orders {
			next := sentCancel{settledBatch, o.ClientOrderID, o.Status == enum.OrdStatus_PENDING_NEW}
			// A cancel may have overtaken the version that has opened since.
			last := r.cancels[o.OrderID]
			if last.targetID == next.targetID && last.isPendingNew == next.isPendingNew && settledBatch < last.afterBatch+cancelRepeatBatches {
				continue
			}
			operations := []client.Operation{client.NewCancelOrder(o.ClientOrderID)}
			for _, id := range s.replacementIDs[o.OrderID] {
				operations = append(operations, client.NewCancelOrder(id))
			}
			due = append(due, dueCancel{o.OrderID, next, operations})
		}
		return len(orders)
	})
	if orderCount == 0 {
		r.cancels = nil
	} else if r.cancels == nil {
		r.cancels = map[uint64]sentCancel{}
	}
	for _, cancel := range due {
		if enqueue(-int64(cancel.orderID), cancel.operations) != nil {
			break
		}
		r.cancels[cancel.orderID] = cancel.sent
	}
	return orderCount
}

// handleEnvelope makes the cancels of an envelope that was not applied due again.
func (r *cancelRepeater) handleEnvelope(envelope *client.Envelope) {
	if envelope.Status == client.StatusApplied {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, operationTag := range envelope.Tags {
		if operationTag < 0 {
			delete(r.cancels, uint64(-operationTag))
		}
	}
}
