// Package fix is a FIX 4.4 acceptor that trades on Kiwara with one trader's key. It runs on the broker's side,
// because it seals and reveals the orders.
//
// One journal holds the FIX session and the orders, so that these steps are atomic:
//
//   - consuming an incoming sequence number, and recording the requests of that message;
//   - advancing the settled batch, and queuing the reports of that batch;
//   - dequeuing a report, and storing it under an outgoing sequence number.
//
// A request reaches a batch at most once, after it is durable. The exchange records its ID and ClOrdID, and fences the
// directory's earlier processes. So the orders are a function of any copy of the journal and the later records, each
// request gets one outcome and each report one sequence number, and FIX's resend requests cover the connection.
package fix

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/frontend/listener"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	connectTimeout = 30 * time.Second
	queryTimeout   = 2 * time.Second
	// drainTimeout bounds the wait for pending requests at shutdown. Stopping before a reveal counts as withholding.
	drainTimeout  = 5 * time.Second
	retryInterval = 100 * time.Millisecond
)

// Options configures a bridge for one FIX session.
type Options struct {
	Network *client.Network
	Trader  client.Trader
	// Directory holds the journal. It is created if necessary.
	Directory string
	// ListenAddress is a host:port. Any host but a loopback address requires TLS.
	ListenAddress string
	// SenderCompID names the bridge, and TargetCompID the initiator.
	SenderCompID, TargetCompID string
	// CancelOnDisconnect cancels the session's orders when its connection ends, and when the bridge starts.
	CancelOnDisconnect bool
	// Password must be in the Password (554) field of each logon.
	Password                       string
	TLSCertificatePath, TLSKeyPath string
	Logger                         *slog.Logger
}

func (o *Options) fixSessionID() quickfix.SessionID {
	return quickfix.SessionID{BeginString: quickfix.BeginStringFIX44, SenderCompID: o.SenderCompID, TargetCompID: o.TargetCompID}
}

func (o *Options) buildIdentity() identity {
	return identity{journalVersion, o.Network.ID, o.Trader.ID, o.fixSessionID().String()}
}

var (
	errFenced  = errors.New("another bridge has started from a copy of this directory, and has taken over its orders; run only one of them")
	errEvicted = errors.New("the exchange has evicted the session, because the trader has opened too many others; restart the bridge")
)

type bridge struct {
	Options
	journal  *journal
	watchdog diskWatchdog
	// ownership is readable while the journal is blocked.
	ownership      atomic.Pointer[ownership]
	client         exchange
	defaultAccount client.AccountID
	catalog        atomic.Pointer[client.Catalog]
	// isUpgrade is set if the journal has requests from before the first generation of its session.
	isUpgrade bool
	// isFirstStart is set if no earlier process has used the directory.
	isFirstStart bool
	// connected is closed once the client's callbacks may run. They apply settlements only while isFollowing is set.
	connected   chan struct{}
	isFollowing bool
	// opened is closed once the session has opened, and the state includes every request of the earlier processes.
	opened      chan struct{}
	stopServing context.CancelCauseFunc
	// unguardedIDs and unauthorizedIDs await the next settlement. Only the client's callbacks use them.
	unguardedIDs, unauthorizedIDs []uint64
	abandoned                     abandonedOrders
	// deadlines is guarded by abandoned.mutex.
	deadlines orderDeadlines
	// outboxChanged wakes the FIX session.
	outboxChanged chan struct{}
}

// environment is what tests replace.
type environment struct {
	openDirectory func() (storage.FS, error)
	dial          func(context.Context, client.Config) (exchange, error)
	// serve passes FIX messages to an application until ctx ends.
	serve func(ctx context.Context, a *application) error
}

// Run serves the session until ctx ends, which is not an error, or until the journal or the key fails.
// With CancelOnDisconnect, it also fails if it leaves an order open.
func Run(ctx context.Context, options Options) error {
	endpoint, err := listener.NewEndpoint(options.ListenAddress, options.Password, options.TLSCertificatePath, options.TLSKeyPath)
	if err != nil {
		return err
	}
	if err := storage.CreateDirectories(options.Directory, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(options.Directory, "lock"))
	defer lock.Close()
	if isLocked, err := lock.TryLock(); !isLocked {
		return errors.Join(fmt.Errorf("cannot lock the state directory %s; another bridge may be using it", options.Directory), err)
	}
	owned, err := options.readOwnership(storage.OpenReadOnlyDirectory(options.Directory))
	if err != nil {
		return err
	}
	return newBridge(options, owned).run(ctx, environment{
		openDirectory: func() (storage.FS, error) { return storage.OpenDirectory(options.Directory) },
		dial:          func(ctx context.Context, config client.Config) (exchange, error) { return client.Dial(ctx, config) },
		serve:         func(ctx context.Context, a *application) error { return a.acceptConnections(ctx, endpoint) },
	})
}

func newBridge(options Options, owned ownership) *bridge {
	b := &bridge{Options: options, connected: make(chan struct{}), opened: make(chan struct{}), outboxChanged: make(chan struct{}, 1)}
	b.ownership.Store(&owned)
	if options.CancelOnDisconnect {
		b.watchdog.timeout = diskTimeout
		b.abandoned.lastID = math.MaxUint64 // No order is accepted before finishStart lowers it.
	}
	return b
}

func (b *bridge) run(ctx context.Context, env environment) error {
	ctx, b.stopServing = context.WithCancelCause(ctx)
	err := b.watchdog.run(func() error { return b.openAndServe(ctx, env) })
	b.stopServing(nil)
	_, isJournalError := errors.AsType[journalError](err)
	switch cause := context.Cause(ctx); {
	case errors.Is(cause, errFenced):
		return cause
	case isJournalError && b.CancelOnDisconnect && !errors.Is(err, errForeignJournal):
		return errors.Join(err, b.cancelWithoutJournal(env))
	case client.IsBatchLost(err):
		return fmt.Errorf("%w; reconcile the session's orders and fills with kiwara statement, and use a new directory", err)
	case errors.Is(cause, errEvicted):
		return errors.Join(cause, err)
	}
	return err
}

func (b *bridge) openAndServe(ctx context.Context, env environment) error {
	directory, err := env.openDirectory()
	if err == nil {
		b.journal, err = openJournal(directory, b.buildIdentity(), &b.watchdog)
	}
	if err != nil {
		return journalError{fmt.Errorf("state directory %s: %w", b.Directory, err)}
	}
	reportContext, stopReports := context.WithCancel(context.Background())
	defer stopReports()
	go b.journal.reportProgress(reportContext)
	return errors.Join(b.connectAndServe(ctx, env), b.checkOrdersClosed(), b.journal.close())
}

func (b *bridge) connectAndServe(ctx context.Context, env environment) (err error) {
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	b.client, err = env.dial(connectContext, client.Config{
		Network: b.Network, Traders: []client.Trader{b.Trader}, OnSettlement: b.handleSettlement, OnEnvelope: b.handleEnvelope,
		AfterBatch: readState(b.journal, func(s *state) *uint64 { return s.Batch }), HoldsDuringOverload: true,
		SeenCut: readState(b.journal, func(s *state) client.SeenCut { return s.SeenCut }),
	})
	if err != nil {
		return err
	}
	defer b.client.Close()
	settledBatch, err := b.loadTrader(connectContext)
	isStarted := err == nil && b.recordStart(settledBatch)
	b.isFollowing = isStarted
	close(b.connected)
	if !isStarted {
		return err // The journal reports its own failure.
	}

	background, stopBackground := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopBackground()
	b.loadOpenedBatches(background)
	workers.Go(func() { b.finishStart(background, env) })
	workers.Go(func() { b.retryCancels(background) })
	workers.Go(func() { b.journal.flushPeriodically(background) })
	workers.Go(func() {
		select {
		case <-background.Done():
		case <-b.journal.failed:
		case <-b.client.Done():
		}
		b.stopServing(nil)
	})
	if b.waitUntilListening(ctx) == nil {
		err = env.serve(ctx, &application{bridge: b})
	}
	b.finishRequests(background)
	return cmp.Or(err, b.client.Err())
}

// loadTrader also loads the catalog, and returns the batch of the reply.
func (b *bridge) loadTrader(ctx context.Context) (settledBatch uint64, err error) {
	trader, err := b.client.GetTrader(ctx, b.Trader.ID)
	if err != nil {
		return 0, err
	}
	if trading.HasPartialScope(trader, b.Trader.Key.PublicKey()) {
		return 0, errors.New("the key is limited to some accounts or markets, so it cannot open a session")
	}
	if trading.IsReadOnly(trader, b.Trader.Key.PublicKey()) {
		return 0, errors.New("the key is read-only, expected one that can trade")
	}
	if len(trader.Accounts) > 0 {
		b.defaultAccount = client.AccountID(trader.Accounts[0].First)
	}
	return trader.Batch, cmp.Or(checkRules(b.client.Network(), trader.Batch), b.refreshCatalog(ctx))
}

func (a *application) acceptConnections(ctx context.Context, endpoint *listener.Endpoint) error {
	socket, err := endpoint.Listen()
	if err != nil {
		return err
	}
	a.Logger.Info("accepting FIX connections", "address", a.ListenAddress, "session", a.fixSessionID().String())
	fixsession.Serve(ctx, socket, a.buildSessionConfig())
	return nil
}

func (a *application) buildSessionConfig() fixsession.Config {
	return fixsession.Config{
		SenderCompID: a.SenderCompID, TargetCompID: a.TargetCompID, Password: a.Password, Logger: a.Logger,
		Application: a, RequestTypes: slices.Collect(maps.Keys(schemas)), ReportQueued: a.outboxChanged,
		OnLogon: a.handleLogon, OnClosing: a.handleClosing, PrepareRequest: a.prepareRequest,
		UrgentTypes: []enum.MsgType{enum.MsgType_ORDER_CANCEL_REQUEST, enum.MsgType_ORDER_MASS_CANCEL_REQUEST},
	}
}

// finishRequests closes the abandoned orders, and then waits for what is still in flight.
func (b *bridge) finishRequests(ctx context.Context) {
	if b.CancelOnDisconnect && b.isRunning() {
		select {
		case <-b.opened:
		case <-time.After(drainTimeout):
			b.Logger.Warn("the session has not opened at the exchange, so orders that an old copy of the directory lacks are not cancelled")
		}
	}
	b.waitForCancels()
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for ctx.Err() == nil && b.isRunning() && readState(b.journal, func(s *state) bool { return len(s.Requests) > 0 }) {
		time.Sleep(retryInterval)
	}
	_ = b.client.Drain(ctx) // A repeated cancel is no request, and needs its reveal too.
}

// isRunning reports whether the state can still follow the exchange.
func (b *bridge) isRunning() bool { return b.client.Err() == nil && !b.journal.hasFailed() }

func (b *bridge) refreshCatalog(ctx context.Context) error {
	catalog, err := b.client.GetCatalog(ctx)
	if err != nil {
		return err
	}
	// Reads may overlap, and no instrument may disappear.
	for {
		current := b.catalog.Load()
		if current != nil && len(current.Instruments) > len(catalog.Instruments) || b.catalog.CompareAndSwap(current, catalog) {
			return nil
		}
	}
}

func (b *bridge) handleSettlement(settlement *client.Settlement) {
	<-b.connected
	e := &entry{Batch: &settlement.Batch, TimeMS: settlement.TimeMS, SeenCut: b.client.GetSeenCut()}
	if len(settlement.Traders) > 0 {
		e.Records = settlement.Traders[0].Encoded
	}
	if b.isFollowing && readState(b.journal, func(s *state) bool { return s.Session.isStarting() }) {
		var err error
		e.Symbols, err = b.listOpenedSymbols(e.Records)
		b.isFollowing = err == nil // The client has stopped otherwise, and the next start repeats the batch.
	}
	if !b.isFollowing {
		return
	}
	// A sync for each batch would fall behind on a disk that takes longer than the interval. The session syncs before it
	// writes a report, and a start repeats the batches that the journal lacks.
	b.stageOutcome(func(s *state) *entry {
		if settlement.Batch <= *s.Batch { // The stream of a first start may begin before its journal.
			return nil
		}
		if b.isUpgrade && s.Session.Generation == 0 && s.hasUnrequestedOrder(e.Records) {
			e.PrunedUntilMS, e.MayLackOrdersBeforeMS = s.Session.StartMS, s.Session.StartMS
		}
		return e
	})
	b.failUnrecordedRequests()
}

func (b *bridge) failRequests(cause error, ids ...uint64) {
	b.stageOutcome(func(*state) *entry {
		return &entry{FailedIDs: ids, Reason: cause.Error(), TimeMS: time.Now().UnixMilli()}
	})
}

// commitOutcome is stageOutcome and a flush.
func (b *bridge) commitOutcome(build func(*state) *entry) {
	b.stageOutcome(build)
	_ = b.journal.flush()
}

// stageOutcome stages an entry that may queue reports. A failure ends serving through journal.failed.
func (b *bridge) stageOutcome(build func(*state) *entry) {
	_ = b.journal.stageEntry(build)
	if readState(b.journal, func(s *state) bool { return s.Session.isFenced() }) {
		b.stopServing(errFenced)
	}
	select {
	case b.outboxChanged <- struct{}{}:
	default:
	}
}
