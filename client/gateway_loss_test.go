package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/node"
)

// testGatewayLoss kills a gateway while its traders have envelopes at each stage. The cluster has
// no free withholding incidents, so one lost reveal would be charged.
func testGatewayLoss(t *testing.T, c *testCluster) {
	const honestTrader, withholdingTrader client.TraderID = 1, 2
	var chargedTraders []client.TraderID
	sdk := c.dialWithFaults(t, client.Config{
		Traders: deriveTraders(honestTrader, withholdingTrader), Gateways: []int{0, 1}, BundleInterval: -1,
		OnSettlement: func(settlement *client.Settlement) {
			chargedTraders = append(chargedTraders, listChargedTraders(settlement)...)
		},
	}, map[client.TraderID]traderfault.Fault{
		// The delay leaves an acknowledged envelope unrevealed at the time of the kill.
		honestTrader:      {Behavior: history.BehaviorLateReveal, RevealDelay: 20 * time.Millisecond},
		withholdingTrader: {Behavior: history.BehaviorWithheld},
	})
	var submissions []*client.Submission
	submitOrder := func() *client.Submission {
		submission, err := sdk.Submit(honestTrader, client.NewPlaceOrder(newOrder(honestTrader, sdk.NewOrderID(), client.Buy, 1, 1)))
		require.NoError(t, err)
		submissions = append(submissions, submission)
		return submission
	}

	gateway := c.NodeIDs(node.RoleGateway)[0]
	before, err := submitOrder().WaitAcknowledged(c.ctx)
	require.NoError(t, err)
	submitOrder()
	require.NoError(t, c.Pause(gateway))
	submitOrder() // The gateway never reads this one.
	require.NoError(t, c.Kill(gateway))
	after, err := submitOrder().WaitAcknowledged(c.ctx)
	require.NoError(t, err)
	require.LessOrEqual(t, after.Batch-before.Batch, uint64(time.Second/c.Network().Parameters.BatchInterval()))

	for index, submission := range submissions {
		_, err := submission.WaitSettled(c.ctx)
		require.NoError(t, err, "order %d", index)
	}
	require.Len(t, c.getOpenOrderIDs(t, sdk, honestTrader), len(submissions))
	_, err = sdk.PlaceOrder(c.ctx, withholdingTrader, newOrder(withholdingTrader, 0, client.Buy, 1, 1))
	require.Equal(t, client.StatusUnrevealed, requireErrorType[*client.EnvelopeError](t, err).Status)
	sdk.Close()
	require.Equal(t, []client.TraderID{withholdingTrader}, chargedTraders)
}

func listChargedTraders(settlement *client.Settlement) (traders []client.TraderID) {
	for _, records := range settlement.Traders {
		for record := range records.All() {
			if record.Kind == client.RecordWithholdingCharge {
				traders = append(traders, records.Trader)
			}
		}
	}
	return traders
}
