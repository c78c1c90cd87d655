package fix

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quickfixgo/quickfix"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/lab/modelexchange"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	modelTrader, modelAccount         = 1, protocoltest.AccountsPerTrader
	counterparty, counterpartyAccount = 2, 2 * protocoltest.AccountsPerTrader
	// settlementTime exceeds a batch interval of the default genesis.
	settlementTime = time.Second
)

// model runs whole bridges, without the FIX session protocol, against a model exchange in a synctest bubble.
type model struct {
	t        *testing.T
	exchange *modelexchange.Exchange
	options  Options
	// other is another client of the bridge's trader, and of the counterparty.
	other       *modelexchange.Client
	diskTimeout time.Duration
	limits      clientLimits
	// waitUntilIdle is synctest.Wait, unless the test uses real time.
	waitUntilIdle func()
}

func newModel(t *testing.T, genesis *protocol.Genesis, seed uint64) *model {
	m := &model{t: t, exchange: modelexchange.Start(t, genesis, seed), diskTimeout: diskTimeout, waitUntilIdle: synctest.Wait}
	m.options = Options{
		Network: m.exchange.Network(), Trader: client.Trader{ID: modelTrader, Key: protocoltest.DeriveKey("trader", modelTrader)},
		Logger: slog.New(slog.DiscardHandler),
	}
	m.other = m.exchange.Dial(client.Config{})
	t.Cleanup(m.other.Close)
	return m
}

func runModel(t *testing.T, genesis *protocol.Genesis, seed uint64, run func(*testing.T, *model)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { run(t, newModel(t, genesis, seed)) })
}

// placeOtherOrder opens a bid of the bridge's trader outside the session.
func (m *model) placeOtherOrder(id uint64) {
	order := client.Order{ClientOrderID: id, Account: modelAccount, TimeInForce: client.GoodTillCancelled, Price: otherBidTicks, Quantity: 1}
	require.NoError(m.t, m.other.Enqueue(modelTrader, 0, client.NewPlaceOrder(order)))
}

// trade sends an order of the counterparty for one auction.
func (m *model) trade(instrument client.InstrumentID, side client.Side, priceTicks, lots int64) {
	order := client.Order{Account: counterpartyAccount, Instrument: instrument, Side: side, Price: priceTicks, Quantity: lots}
	require.NoError(m.t, m.other.Enqueue(counterparty, 0, client.NewPlaceOrder(order)))
}

func (m *model) listOpenPrices() (prices []int64) {
	for _, open := range m.exchange.ListOpenOrders(modelTrader) {
		prices = append(prices, open.Price)
	}
	return prices
}

// clientLimits holds the faults of a limitedClient. 0 disables each.
type clientLimits struct {
	// A submission of more than quotaSlots operations ends as over_quota, as for a throttled trader.
	quotaSlots atomic.Int64
	// readDelay delays each read of a market or of the catalog.
	readDelay atomic.Int64
	// settlementDelay delays each call of OnSettlement.
	settlementDelay atomic.Int64
}

type limitedClient struct {
	*modelexchange.Client
	limits     *clientLimits
	onEnvelope func(*client.Envelope)
}

func (c *limitedClient) Enqueue(trader client.TraderID, tag int64, operations ...client.Operation) error {
	if quotaSlots := c.limits.quotaSlots.Load(); quotaSlots == 0 || int64(len(operations)) <= quotaSlots {
		return c.Client.Enqueue(trader, tag, operations...)
	}
	time.AfterFunc(retryInterval, func() {
		if c.Err() == nil {
			c.onEnvelope(&client.Envelope{Status: client.StatusOverQuota, Tags: slices.Repeat([]int64{tag}, len(operations))})
		}
	})
	return nil
}

func (c *limitedClient) delayRead(ctx context.Context) {
	select {
	case <-time.After(time.Duration(c.limits.readDelay.Load())):
	case <-ctx.Done():
	case <-c.Done():
	}
}

func (c *limitedClient) GetCatalog(ctx context.Context) (*client.Catalog, error) {
	c.delayRead(ctx)
	return c.Client.GetCatalog(ctx)
}

func (c *limitedClient) GetMarketPrivately(ctx context.Context, instrument client.InstrumentID) (*kiwarav1.Market, error) {
	c.delayRead(ctx)
	return c.Client.GetMarketPrivately(ctx, instrument)
}

// process is one run of a bridge.
type process struct {
	*model
	disk   *memoryfs.Disk
	bridge *bridge
	// sdk is the first client that the bridge has dialed.
	sdk atomic.Pointer[modelexchange.Client]
	// application may be used once listening is closed.
	application *application
	listening   chan struct{}
	// terminate starts a shutdown, and waitForExit returns the result of the run.
	terminate   context.CancelFunc
	waitForExit func() error
}

func (m *model) startProcess(disk *memoryfs.Disk) *process {
	owned, err := m.options.readOwnership(disk.Root())
	require.NoError(m.t, err)
	ctx, terminate := context.WithCancel(context.Background())
	p := &process{model: m, disk: disk, bridge: newBridge(m.options, owned), listening: make(chan struct{}), terminate: terminate}
	p.bridge.watchdog.timeout = min(p.bridge.watchdog.timeout, m.diskTimeout)
	dial := func(_ context.Context, config client.Config) (exchange, error) {
		if onSettlement := config.OnSettlement; onSettlement != nil {
			config.OnSettlement = func(settlement *client.Settlement) {
				time.Sleep(time.Duration(m.limits.settlementDelay.Load()))
				onSettlement(settlement)
			}
		}
		sdk := &limitedClient{Client: m.exchange.Dial(config), limits: &m.limits, onEnvelope: config.OnEnvelope}
		p.sdk.CompareAndSwap(nil, sdk.Client)
		return sdk, nil
	}
	serve := func(ctx context.Context, a *application) error {
		p.application = a
		_ = a.handleLogon() // The journal reports its own failure.
		close(p.listening)
		<-ctx.Done()
		a.HandleDisconnect()
		return nil
	}
	result := make(chan error, 1)
	go func() {
		result <- p.bridge.run(ctx, environment{func() (storage.FS, error) { return disk.Root(), nil }, dial, serve})
	}()
	p.waitForExit = sync.OnceValue(func() error { return <-result })
	m.waitUntilIdle()
	m.t.Cleanup(p.stop)
	return p
}

// startListening returns a process that accepts messages.
func (m *model) startListening(disk *memoryfs.Disk) *process {
	p := m.startProcess(disk)
	<-p.listening
	time.Sleep(time.Millisecond) // A later message is from after the start.
	return p
}

// kill returns the disk after a power loss. Envelopes stay in flight.
func (p *process) kill() *memoryfs.Disk {
	p.waitUntilIdle()
	crashed := p.disk.Crash(rand.New(rand.NewPCG(0, 0)))
	p.stop()
	return crashed
}

func (p *process) stop() {
	if sdk := p.sdk.Load(); sdk != nil {
		sdk.Kill()
	}
	p.terminate()
	_ = p.waitForExit() // It is that of the killed client.
}

// send handles a message as a round of the FIX session does.
func (p *process) send(text string) quickfix.MessageRejectError {
	return p.sendMessage(parseRequest(text))
}

func (p *process) sendMessage(message fixsession.Message) quickfix.MessageRejectError {
	arrivalTime := time.Now()
	if done, deadline := p.application.prepareRequest(message, arrivalTime); done != nil {
		select {
		case <-done:
		case <-time.After(time.Until(deadline)):
		}
	}
	rejection, err := p.application.HandleRequest(message, arrivalTime)
	require.NoError(p.t, err)
	require.NoError(p.t, p.application.PrepareFlush()())
	return rejection
}

// markResent returns text as an engine repeats it after a ResendRequest.
func markResent(text string, sentTime time.Time) string {
	return fmt.Sprintf("%s 43=Y 52=%s 122=%s", text, fixsession.FormatTime(time.Now()), fixsession.FormatTime(sentTime))
}

func (p *process) takeReports() []fixsession.Message {
	const maxCount = 1 << 20
	p.waitUntilIdle()
	count, build := p.application.PeekReports(maxCount)
	reports := make([]fixsession.Message, count)
	for index := range reports {
		message := build(index, nil)
		reports[index] = message
		require.NoError(p.t, p.application.StoreMessage(p.application.GetNextSenderSequence(), message.Encode()))
	}
	require.NoError(p.t, p.application.PrepareFlush()())
	return reports
}

// expectReports sends text unless it is empty, and checks the reports of the next settlementTime.
func (p *process) expectReports(text string, expected ...string) {
	p.t.Helper()
	if text != "" {
		require.Nil(p.t, p.send(text))
	}
	time.Sleep(settlementTime)
	reports := p.takeReports()
	require.Len(p.t, reports, len(expected))
	for index, message := range reports {
		require.Subset(p.t, validateReport(p.t, message), strings.Fields(expected[index]))
	}
}
