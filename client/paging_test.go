package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// A transfer from the first account to the last settles between two requests of one read.
func testBalancesOfManyAccounts(t *testing.T, c *testCluster) {
	writer := c.dialTraders(t, 1)
	accounts := []client.AccountID{getFirstAccount(1)}
	for len(accounts) <= kiwarav1.MaxBalanceAccounts {
		for _, creation := range c.mustExecute(t, writer, 1, slices.Repeat([]client.Operation{client.NewCreateAccount()}, 1024)...).Creations {
			accounts = append(accounts, creation.Account)
		}
	}
	source, destination := accounts[0], accounts[len(accounts)-1]
	transfer := client.NewTransfer(source, destination, 0, 7)
	c.mustExecute(t, writer, 1, transfer)
	expected, err := writer.GetBalances(c.ctx, 1, source, destination)
	require.NoError(t, err)

	transferred := make(chan error, 1)
	ctx := clientconn.WithInterceptor(c.ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return func(encoded []byte) {
			var frame kiwarav1.ClientFrame
			if frame.UnmarshalVT(encoded) != nil || frame.Messages[0].GetGetBalances().GetBatch() == 0 {
				send(encoded)
				return
			}
			encoded = slices.Clone(encoded)
			go func() {
				_, err := writer.Execute(c.ctx, 1, transfer)
				transferred <- err
				send(encoded)
			}()
		}, deliver
	})
	reader := (&testCluster{c.Cluster, ctx}).dialConfig(t, client.Config{Traders: deriveTraders(1), AfterBatch: &expected.Batch, StallTimeout: time.Minute})
	slices.Reverse(accounts)
	actual, err := reader.GetBalances(c.ctx, 1, accounts...)
	require.NoError(t, err)
	require.Len(t, transferred, 1)
	require.NoError(t, <-transferred)
	expected.Batch = actual.Batch
	require.Equal(t, expected.String(), actual.String())
}
