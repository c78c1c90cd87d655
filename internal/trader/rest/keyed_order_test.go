package rest

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientcore"
	"kiwara.example/kiwara/internal/trader/trading"
	"kiwara.example/kiwara/internal/trader/witness"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestKeyedOrderOfAnotherBridge(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealWindowMS = 50, 2000
	network := clustertest.Start(t, cluster.Options{Genesis: genesis, Executable: clustertest.BuildExecutable(t), LedgerCount: 3}).Network()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	config := client.Config{Network: network, Traders: []client.Trader{{ID: 1, Key: protocoltest.DeriveKey("trader", 1)}}}
	sdk, err := client.Dial(ctx, config)
	require.NoError(t, err)
	defer sdk.Close()
	s := &server{service: trading.NewService(sdk, 1)}
	s.keyedOrders.witnesses = witness.NewPool(ctx, network, config.Traders...)
	defer s.keyedOrders.witnesses.Close()
	order := client.Order{ClientOrderID: keyedIDFlag, Account: 2, Side: client.Buy, Quantity: 1, Price: 1, TimeInForce: client.GoodTillCancelled}

	t.Run("a repetition is not ahead of the bridge's reads", func(t *testing.T) {
		result := &client.Result{Batch: sdk.SettledBatch() + 5}
		_, err := s.describeRepetition(ctx, order, order, result)
		require.NoError(t, err)
		require.GreaterOrEqual(t, sdk.SettledBatch(), result.Batch)
	})

	t.Run("a handle resolves to the other bridge's order", func(t *testing.T) {
		var handle, otherKeyHandle client.Handle
		var result *client.Result
		// An attempt fails if its window ends first.
		for handle == "" || otherKeyHandle == "" || result == nil {
			progress, err := sdk.GetProgress(ctx)
			require.NoError(t, err)
			withExclusion := func(id uint64) context.Context {
				return clientconn.WithExclusion(ctx, computeExclusion(network, id, progress.SettledBatch))
			}
			order.ClientOrderID += 2
			handle = loseOrder(withExclusion(order.ClientOrderID), t, config, order)
			otherKeyHandle = loseOrder(withExclusion(order.ClientOrderID+1), t, config, order)
			result, _ = sdk.Execute(withExclusion(order.ClientOrderID), 1, client.NewPlaceOrder(order))
		}
		resolution, err := s.resolveHandle(ctx, handle)
		require.NoError(t, err)
		require.Equal(t, trading.Resolution{State: "applied", Result: protocol.ResultOK.String(), Batch: result.Batch}, resolution)
		resolution, err = s.resolveHandle(ctx, otherKeyHandle)
		require.NoError(t, err)
		require.Equal(t, "expired", resolution.State)
	})

	t.Run("the wait for earlier requests leaves time for another window", func(t *testing.T) {
		s.settlements, s.keyedOrders.earlierExpired = &settlementSignal{}, make(chan struct{})
		close(s.keyedOrders.earlierExpired)
		errSecondAttempt, attemptCount := errors.New("second attempt"), 0
		guarded := clientconn.WithSubmitGuard(ctx, func(context.Context, []protocol.Operation, func() (<-chan struct{}, error)) error {
			if attemptCount++; attemptCount > 1 {
				return errSecondAttempt
			}
			time.Sleep(windowRetryTimeout)
			return &client.EnvelopeError{Status: client.StatusRefused, Cause: clientcore.ErrExclusionExpired}
		})
		order.ClientOrderID += 2
		_, err := s.findOrSendOrder(guarded, client.NewPlaceOrder(order), &atomic.Bool{})
		require.ErrorIs(t, err, errSecondAttempt)
	})

	t.Run("a handle resolves to the other bridge's transfer", func(t *testing.T) {
		transfer := client.NewTransfer(2, 3, 0, 1).WithID(keyedIDFlag)
		result, err := sdk.Execute(ctx, 1, transfer)
		require.NoError(t, err)
		handle := loseOperation(ctx, t, config, transfer)
		resolution, err := s.resolveHandle(ctx, keyedTransfer{keyedIDFlag, time.Now()}.addToHandle(network, handle))
		require.NoError(t, err)
		require.Equal(t, trading.Resolution{State: "applied", Result: protocol.ResultOK.String(), Batch: result.Batch}, resolution)
		for _, unpaid := range []keyedTransfer{{keyedIDFlag + 1, time.Now()}, {keyedIDFlag, time.Now().Add(25 * time.Hour)}} {
			resolution, err = s.resolveHandle(ctx, unpaid.addToHandle(network, handle))
			require.NoError(t, err)
			require.Equal(t, "expired", resolution.State)
		}
	})
}

func loseOrder(ctx context.Context, t *testing.T, config client.Config, order client.Order) client.Handle {
	return loseOperation(ctx, t, config, client.NewPlaceOrder(order))
}

// loseOperation submits operation from a new client whose envelopes reach no gateway. The handle is empty if none was sent.
func loseOperation(ctx context.Context, t *testing.T, config client.Config, operation client.Operation) client.Handle {
	pending, cancel := context.WithCancel(ctx)
	defer cancel()
	sdk, err := client.Dial(clientconn.WithInterceptor(ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return func(encoded []byte) {
			var frame kiwarav1.ClientFrame
			if frame.UnmarshalVT(encoded) == nil && slices.ContainsFunc(frame.Messages, func(message *kiwarav1.ClientMessage) bool { return message.GetSubmit() != nil }) {
				cancel()
			} else {
				send(encoded)
			}
		}, deliver
	}), config)
	require.NoError(t, err)
	defer sdk.Close()
	_, err = sdk.Execute(pending, 1, operation)
	failure, isFailure := errors.AsType[*client.EnvelopeError](err)
	require.True(t, isFailure, "%v", err)
	return failure.Handle
}
