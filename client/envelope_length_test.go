package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// dialMeasuringEnvelopes returns a client of trader 1, and the length of the envelopes of each Submit that it sends.
func (c *testCluster) dialMeasuringEnvelopes(t *testing.T) (sdk *client.Client, lengths chan int) {
	lengths = make(chan int, 1024)
	ctx := clientconn.WithInterceptor(c.ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return func(encoded []byte) {
			if frame := new(kiwarav1.ClientFrame); frame.UnmarshalVT(encoded) == nil && frame.Messages[0].GetSubmit() != nil {
				lengths <- len(frame.Messages[0].GetSubmit().Envelopes)
			}
			send(encoded)
		}, deliver
	})
	return (&testCluster{c.Cluster, ctx}).dialTraders(t, 1), lengths
}

func TestEnvelopeLengthHidesPriceQuantityAndSide(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	for name, rules := range map[string]protocol.RulesVersion{"rules 2": protocol.Rules2, "rules 3": protocol.Rules3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, executable, func(parameters *protocol.Parameters) {
				parameters.RulesVersion, parameters.RevealMode = rules, protocol.RevealEscrow
			})
			sdk, lengths := c.dialMeasuringEnvelopes(t)
			const orderID = 1 << 62
			measureReplacement := func(side client.Side, quantity, price int64) (length int) {
				order := newOrder(1, orderID, side, quantity, price)
				c.mustExecute(t, sdk, 1, client.NewPlaceOrder(order))
				for len(lengths) > 0 {
					<-lengths
				}
				replacement := client.NewReplaceOrder(orderID, order)
				replacement.TargetQuantity = quantity
				c.mustExecute(t, sdk, 1, replacement)
				length = <-lengths
				c.mustExecute(t, sdk, 1, client.NewCancelOrder(orderID))
				return length
			}
			require.Equal(t, measureReplacement(client.Buy, 1, 1), measureReplacement(client.Sell, 20_000, 20_000))
		})
	}
}

func TestEnvelopesBecomeCompactWithRules3(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.BuildExecutable(t), func(parameters *protocol.Parameters) {
		parameters.RulesVersion, parameters.RevealMode = protocol.Rules2, protocol.RevealEscrow
	})
	sdk, lengths := c.dialMeasuringEnvelopes(t)
	measureTransfer := func() int {
		c.mustExecute(t, sdk, 1, client.NewTransfer(getFirstAccount(1), getFirstAccount(2), 0, 1))
		return <-lengths
	}
	const paddedBytes, maxCompactBytes = 206, 159
	require.Equal(t, paddedBytes, measureTransfer())
	_, err := c.Amend(c.ctx, protocol.SetParameters("rules_version", "3"), 30)
	require.NoError(t, err)
	for measureTransfer() > maxCompactBytes {
		require.NoError(t, c.ctx.Err())
	}
	require.LessOrEqual(t, measureTransfer(), maxCompactBytes)
}
