package modelexchange

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestExactlyTheAppliedEnvelopesTakeEffectInOrder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const trader, account, orderCount = 1, protocoltest.AccountsPerTrader, 300
		e := Start(t, protocoltest.NewGenesis(), 1)
		e.SetFaults(Faults{RefusalPercent: 10, LossPercent: 10, DelayPercent: 5, UnknownPercent: 50, FailoverPercent: 5, RestartPercent: 2})
		var appliedIDs, openedIDs []uint64
		statusCounts := map[client.Status]int{}
		c := e.Dial(client.Config{
			Traders: []client.Trader{{ID: trader}},
			OnEnvelope: func(envelope *client.Envelope) {
				for _, id := range envelope.Tags {
					statusCounts[envelope.Status]++
					if envelope.Status == client.StatusApplied {
						appliedIDs = append(appliedIDs, uint64(id))
					}
				}
			},
			OnSettlement: func(settlement *client.Settlement) {
				for _, records := range settlement.Traders {
					for record := range records.All() {
						if record.Kind == client.RecordOrderOpened {
							openedIDs = append(openedIDs, record.Order.ClientOrderID)
						}
					}
				}
			},
		})
		for id := range uint64(orderCount) {
			order := client.Order{ClientOrderID: id, Account: account, TimeInForce: client.GoodTillCancelled, Price: 1, Quantity: 1}
			require.NoError(t, c.Enqueue(trader, int64(id), client.NewPlaceOrder(order)))
			time.Sleep(time.Duration(id%3) * 50 * time.Millisecond)
		}
		require.NoError(t, c.Drain(t.Context()))
		c.Close()

		require.Equal(t, appliedIDs, openedIDs)
		require.True(t, slices.IsSorted(openedIDs))
		require.Len(t, e.ListOpenOrders(trader), len(openedIDs))
		require.Len(t, statusCounts, 4, "applied, refused, expired and unknown")
		require.Equal(t, orderCount, len(appliedIDs)+statusCounts[client.StatusRefused]+statusCounts[client.StatusExpired]+statusCounts[client.StatusUnknown])
	})
}
