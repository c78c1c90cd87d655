package fix_test

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fix"
	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientconn/clientconntest"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// stallEnvelopes drops every frame that submits an envelope once isStalling is set, and sends the first envelope to stalled.
func stallEnvelopes(isStalling *atomic.Bool, stalled chan<- protocol.Envelope) clientconn.Interceptor {
	var once sync.Once
	return func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return func(encoded []byte) {
			var frame kiwarav1.ClientFrame
			_ = frame.UnmarshalVT(encoded) // The SDK encoded it.
			for _, message := range frame.Messages {
				if submit := message.GetSubmit(); submit != nil && isStalling.Load() {
					once.Do(func() { stalled <- protocol.ReadEnvelope(codec.NewDecoder(submit.Envelopes)) })
					return
				}
			}
			send(encoded)
		}, deliver
	}
}

func withDroppedEnvelopes(ctx context.Context, dropsEnvelopes *atomic.Bool) context.Context {
	return clientconn.WithInterceptor(ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return func(encoded []byte) {
			var frame kiwarav1.ClientFrame
			_ = frame.UnmarshalVT(encoded) // The SDK encoded it.
			frame.Messages = slices.DeleteFunc(frame.Messages, func(message *kiwarav1.ClientMessage) bool {
				return message.GetSubmit() != nil && dropsEnvelopes.Load()
			})
			if edited, _ := frame.MarshalVT(); len(edited) > 0 {
				send(edited)
			}
		}, deliver
	})
}

// newBridgeOptions is for trader 7.
func newBridgeOptions(t *testing.T, started *cluster.Cluster, bridge *fixtest.Bridge) fix.Options {
	return fix.Options{
		Network: started.Network(), Trader: client.Trader{ID: 7, Key: protocoltest.DeriveKey("trader", 7)}, Directory: t.TempDir(), ListenAddress: bridge.Address.String(),
		SenderCompID: "KIWARA", TargetCompID: "BROKER7", Password: fixtest.Password, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
}

func runBridge(ctx context.Context, t *testing.T, options fix.Options) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error)
	go func() { result <- fix.Run(ctx, options) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return stop
}

// The envelope opens its order if it arrives before the next start, and is fenced if it arrives after that.
func TestEscrowedOrderThatOutlivesItsProcessIsReportedOnce(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode, genesis.Parameters.BatchIntervalMS = protocol.RevealEscrow, 100
	// These lengthen the expiry, so that a slow restart does not outlast it.
	genesis.Parameters.MaxUnsettledBatches, genesis.Parameters.MaxExpiryBatches = 100, 1000
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3})
	bridge, trader := fixtest.NewBridge(t, 7), clientcore.Trader{ID: 7, Key: protocoltest.DeriveKey("trader", 7)}
	options := newBridgeOptions(t, started, bridge)
	forwarder, err := traderfault.DialForwarder(t.Context(), clientcore.Config{Network: started.Network(), Traders: []clientcore.Trader{trader}}, nil)
	require.NoError(t, err)
	t.Cleanup(forwarder.Close)

	var initiator *fixtest.Initiator
	// stallOrder runs a bridge that stops with the order in flight.
	stallOrder := func(clOrdID string, expected ...string) protocol.Envelope {
		var isStalling atomic.Bool
		stalled := make(chan protocol.Envelope, 1)
		stop := runBridge(clientconn.WithInterceptor(t.Context(), stallEnvelopes(&isStalling, stalled)), t, options)
		defer stop()
		if initiator == nil {
			initiator = bridge.Connect()
		}
		expectReplies(t, initiator, "", expected...)
		isStalling.Store(true)
		expectReplies(t, initiator, "35=D 11="+clOrdID+" 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1")
		return <-stalled
	}
	// forwardEnvelope returns once a batch has had the time to admit envelope.
	forwardEnvelope := func(envelope protocol.Envelope) {
		const waitBatches = 20
		forwarder.Forward(&envelope)
		status, err := started.Admin(node.Gateway(0)).GetStatus(t.Context())
		require.NoError(t, err)
		require.NoError(t, started.WaitForBatch(t.Context(), status.Batch+waitBatches))
	}
	early := stallOrder("early")
	forwardEnvelope(early)
	late := stallOrder("late", "11=early 150=0")
	runBridge(t.Context(), t, options)
	expectReplies(t, initiator, "", "11=late 150=8")
	forwardEnvelope(late)
	forwardEnvelope(early)
	expectReplies(t, initiator, "35=F 11=cancel 41=early 55=BBB-USD 54=1", "11=cancel 150=4")

	sdk, err := client.Dial(t.Context(), client.Config{Network: started.Network(), Traders: []client.Trader{options.Trader}})
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	require.NoError(t, sdk.CatchUp(t.Context()))
	open, err := sdk.GetOpenOrders(t.Context(), trader.ID)
	require.NoError(t, err)
	require.Empty(t, open.Orders)
	var results [][]client.ResultCode
	for settlement, err := range sdk.ReadHistory(t.Context(), client.HistoryQuery{Trader: trader.ID, Kinds: []client.RecordKind{client.RecordOutcome}}) {
		require.NoError(t, err)
		for record := range settlement.Traders[0].All() {
			results = append(results, slices.Clone(record.Outcome.Results))
		}
	}
	require.Contains(t, results, []client.ResultCode{client.ResultNotAuthorized, client.ResultNotAuthorized}, "a batch admitted the late envelope")
}

func TestDroppedRequestsAreRejectedWithOneGateway(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode, genesis.Parameters.BatchIntervalMS = protocol.RevealEscrow, 100
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3, GatewayCount: 1})
	var dropsEnvelopes atomic.Bool
	ctx := withDroppedEnvelopes(t.Context(), &dropsEnvelopes)
	bridge := fixtest.NewBridge(t, 7)
	runBridge(ctx, t, newBridgeOptions(t, started, bridge))
	initiator := bridge.Connect()
	expectReplies(t, initiator, "35=D 11=open 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1", "11=open 150=0")

	dropsEnvelopes.Store(true)
	expectReplies(t, initiator, "35=D 11=dropped 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1", "11=dropped 150=8")
	expectReplies(t, initiator, "35=F 11=cancel 41=open 55=BBB-USD 54=1", "35=9 11=cancel 39=0")
	dropsEnvelopes.Store(false)
	expectReplies(t, initiator, "35=F 11=again 41=open 55=BBB-USD 54=1", "11=again 150=4")
}

func TestOrderQueuedBeforeTheFirstStartIsRefused(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode, genesis.Parameters.BatchIntervalMS = protocol.RevealEscrow, 100
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3, GatewayCount: 1})
	bridge := fixtest.NewBridge(t, 7)
	initiator := bridge.StartInitiator()
	expectReplies(t, initiator, "35=D 11=queued 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1")
	runBridge(t.Context(), t, newBridgeOptions(t, started, bridge))
	expectReplies(t, initiator, "", "35=j 379=queued")
	expectReplies(t, initiator, "35=D 11=queued 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1", "11=queued 150=0")
}

func TestOrderIsPendingUntilASecondGatewayConfirmsItsExpiry(t *testing.T) {
	t.Parallel()
	var isSecondGatewayReachable, relaysOutcomeLists atomic.Bool
	initiator := startPendingExpiredOrder(t, &isSecondGatewayReachable, &relaysOutcomeLists)
	isSecondGatewayReachable.Store(true)
	expectReplies(t, initiator, "", "11=dropped 150=8")
}

func TestOrderIsPendingUntilTheLedgerNodesConfirmItsExpiry(t *testing.T) {
	t.Parallel()
	var isSecondGatewayReachable, relaysOutcomeLists atomic.Bool
	initiator := startPendingExpiredOrder(t, &isSecondGatewayReachable, &relaysOutcomeLists)
	relaysOutcomeLists.Store(true)
	expectReplies(t, initiator, "", "11=dropped 150=8")
}

// startPendingExpiredOrder drops the envelope of the order "dropped", and requires that the order is still pending
// after its expiry, which only gateway 0 has reported. Both flags must be false at the call.
func startPendingExpiredOrder(t *testing.T, isSecondGatewayReachable, relaysOutcomeLists *atomic.Bool) *fixtest.Initiator {
	const waitBatches = 25 // They follow the expiry and the first query for outcome lists.
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode, genesis.Parameters.BatchIntervalMS = protocol.RevealEscrow, 100
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3})
	var dropsEnvelopes, hasRemovedOutcomeLists atomic.Bool
	var settledBatch atomic.Uint64
	ctx := clientconntest.WithEditedMessages(withDroppedEnvelopes(t.Context(), &dropsEnvelopes), isSecondGatewayReachable, func(message *kiwarav1.ServerMessage) {
		if batch := message.GetSettledBatch(); batch != nil {
			settledBatch.Store(batch.Batch)
		}
		if history := message.GetHistory(); len(history.GetOutcomeLists()) > 0 && !relaysOutcomeLists.Load() {
			history.OutcomeLists = nil
			hasRemovedOutcomeLists.Store(true)
		}
	})
	bridge := fixtest.NewBridge(t, 7)
	runBridge(ctx, t, newBridgeOptions(t, started, bridge))
	initiator := bridge.Connect()
	expectReplies(t, initiator, "35=D 11=open 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1", "11=open 150=0")

	dropsEnvelopes.Store(true)
	expectReplies(t, initiator, "35=D 11=dropped 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1")
	expectReplies(t, initiator, "35=H 11=dropped 55=BBB-USD 54=1", "11=dropped 39=A")
	require.Eventually(t, hasRemovedOutcomeLists.Load, 2*time.Minute, 10*time.Millisecond)
	lastBatch := settledBatch.Load() + waitBatches
	require.Eventually(t, func() bool { return settledBatch.Load() >= lastBatch }, 2*time.Minute, 10*time.Millisecond)
	expectReplies(t, initiator, "35=H 11=dropped 55=BBB-USD 54=1", "11=dropped 39=A")
	return initiator
}

// The reveals are lost, and the stream omits the outcomes. The history has them.
func TestUnknownStatusResolvesWithoutARestart(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode, genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealWindowMS = protocol.RevealTrader, 100, 2000
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3, GatewayCount: 1})
	var isFaulty atomic.Bool
	ctx := clientconn.WithInterceptor(t.Context(), func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		onSend = func(encoded []byte) {
			var frame kiwarav1.ClientFrame
			if frame.UnmarshalVT(encoded) != nil || frame.Messages[0].GetReveal() == nil || !isFaulty.Load() {
				send(encoded)
			}
		}
		return onSend, func(encoded []byte) {
			var frame kiwarav1.ServerFrame
			_ = frame.UnmarshalVT(encoded) // The gateway encoded it.
			for _, message := range frame.Messages {
				if batch := message.GetSettledBatch(); batch != nil && isFaulty.Load() {
					batch.Traders = nil
				}
			}
			edited, _ := frame.MarshalVT() // The encoder has no failing case.
			deliver(edited)
		}
	})
	bridge := fixtest.NewBridge(t, 7)
	runBridge(ctx, t, newBridgeOptions(t, started, bridge))
	initiator := bridge.Connect()
	expectReplies(t, initiator, "35=D 11=open 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1", "11=open 150=0")

	isFaulty.Store(true)
	expectReplies(t, initiator, "35=D 11=omitted 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1", "11=omitted 150=8")
	expectReplies(t, initiator, "35=F 11=cancel 41=open 55=BBB-USD 54=1", "35=9 11=cancel 39=0")
	isFaulty.Store(false)
	expectReplies(t, initiator, "35=F 11=again 41=open 55=BBB-USD 54=1", "11=again 150=4")
}

func TestOneGatewayCannotCauseAFalseRejection(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode, genesis.Parameters.BatchIntervalMS = protocol.RevealEscrow, 100
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3})
	bridge := fixtest.NewBridge(t, 7)
	options := newBridgeOptions(t, started, bridge)
	var dropsEnvelopes, isSecondGatewayReachable, isOmitting atomic.Bool
	var omittedBatch atomic.Uint64
	hasOmittedRecords := make(chan struct{})
	ctx := clientconntest.WithEditedMessages(withDroppedEnvelopes(t.Context(), &dropsEnvelopes), &isSecondGatewayReachable, func(message *kiwarav1.ServerMessage) {
		clientconntest.RemoveHistory(message)
		if history := message.GetHistory(); history != nil {
			history.OutcomeLists = nil // The ledger nodes would confirm the expiry of the dropped envelope.
		}
		batch := message.GetSettledBatch()
		if isOmitting.Load() && len(batch.GetTraders()) > 0 && omittedBatch.CompareAndSwap(0, batch.Batch) {
			close(hasOmittedRecords)
		}
		if batch != nil && batch.Batch == omittedBatch.Load() {
			batch.Traders = nil
		}
	})
	stop := runBridge(ctx, t, options)
	initiator := bridge.Connect()
	isOmitting.Store(true)
	expectReplies(t, initiator, "35=D 11=omitted 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1")
	<-hasOmittedRecords
	dropsEnvelopes.Store(true)
	expectReplies(t, initiator, "35=D 11=dropped 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1")
	expectReplies(t, initiator, "35=H 11=dropped 55=BBB-USD 54=1", "11=dropped 39=A")
	stop()

	dropsEnvelopes.Store(false)
	runBridge(ctx, t, options)
	expectReplies(t, initiator, "35=H 11=dropped 55=BBB-USD 54=1", "11=dropped 39=A")
	isSecondGatewayReachable.Store(true)
	expectReplies(t, initiator, "", "11=dropped 150=8")
	expectReplies(t, initiator, "35=D 11=later 55=BBB-USD 54=1 40=2 38=10 44=0.01 59=1", "11=later 150=0")
	expectReplies(t, initiator, "35=H 11=omitted 55=BBB-USD 54=1", "11=omitted 39=A")
}
