package clientconn

import (
	"context"
	"reflect"
	"sync"

	"golang.org/x/sync/semaphore"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	lowPrioritySlotCount = querySlotCount * 3 / 4
	// A query takes one more slot for each replyBytesPerSlot that it is expected to return, up to maxQuerySlotCount.
	replyBytesPerSlot = 8 << 10
	maxQuerySlotCount = lowPrioritySlotCount / 3
)

type lowPriorityKey struct{}

// WithLowPriority returns a context whose queries leave a part of the connection's query slots to those of other contexts.
func WithLowPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, lowPriorityKey{}, true)
}

// lowPriorityLimiter bounds the queries under WithLowPriority that hold or wait for one of Client.querySlots. The gateway
// prices a query by its size and delays the later ones, so only a few large ones may be in flight.
type lowPriorityLimiter struct {
	slots *semaphore.Weighted
	// slotCounts maps the type of a request's body to the int64 slot count of its last reply.
	slotCounts sync.Map
}

// acquireSlots returns a function that must be called once with the reply, or with nil if there is none.
func (l *lowPriorityLimiter) acquireSlots(ctx context.Context, request *kiwarav1.ClientMessage) (release func(*kiwarav1.ServerMessage), err error) {
	bodyType, slotCount := reflect.TypeOf(request.Body), int64(1)
	if stored, isStored := l.slotCounts.Load(bodyType); isStored {
		slotCount = stored.(int64)
	}
	if err := l.slots.Acquire(ctx, slotCount); err != nil {
		return nil, err
	}
	return func(reply *kiwarav1.ServerMessage) {
		if reply != nil {
			l.slotCounts.Store(bodyType, int64(min(1+reply.SizeVT()/replyBytesPerSlot, maxQuerySlotCount)))
		}
		l.slots.Release(slotCount)
	}, nil
}
