package clientconn

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestFewLargeLowPriorityQueriesAreInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &lowPriorityLimiter{slots: semaphore.NewWeighted(lowPrioritySlotCount)}
		// countAdmitted answers every admitted query with orderCount orders.
		countAdmitted := func(request *kiwarav1.ClientMessage, orderCount int) (admittedCount int) {
			page := &kiwarav1.OpenOrders{}
			for range orderCount {
				page.Orders = append(page.Orders, &kiwarav1.OpenOrder{Order: &kiwarav1.Order{ClientOrderId: 1 << 52, Price: 10_000, Quantity: 100}, Remaining: 100})
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for ; ; admittedCount++ {
				release, err := limiter.acquireSlots(ctx, request)
				if err != nil {
					return admittedCount
				}
				defer release(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_OpenOrders{OpenOrders: page}})
			}
		}
		list := &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetOpenOrders{}}
		require.Equal(t, lowPrioritySlotCount, countAdmitted(list, PageLimit))
		require.Equal(t, lowPrioritySlotCount, countAdmitted(&kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetOrderStatus{}}, 0))
		require.Equal(t, 3, countAdmitted(list, 1))
		require.Equal(t, lowPrioritySlotCount, countAdmitted(list, 1))
	})
}
