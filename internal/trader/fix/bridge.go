// Package fix is a FIX 4.4 acceptor that trades on Kiwara with one trader's key. It runs on the broker's side,
// because it seals and reveals the orders.
//
// One journal holds the FIX session and the orders, so that these steps are atomic:
//
//   - consuming an incoming sequence number, and recording the requests of that message;
//   - advancing the settled batch, and queuing the reports of that batch;
//   - dequeuing a report, and storing it under an outgoing sequence number.
//
// A request reaches a batch at most once, after it is durable. After a restart the settlement stream resumes
// at the journal's batch, and resolves the requests that were in flight. So each request gets one outcome and each
// report one sequence number, and FIX's resend requests cover the connection.
package fix

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"github.com/quickfixgo/quickfix"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/trader/fixsession"
	"kiwara.example/kiwara/internal/trader/listener"
	"kiwara.example/kiwara/internal/trader/trading"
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

func (o *Options) sessionID() quickfix.SessionID {
	return quickfix.SessionID{BeginString: quickfix.BeginStringFIX44, SenderCompID: o.SenderCompID, TargetCompID: o.TargetCompID}
}

type bridge struct {
	Options
	journal        *journal
	client         *client.Client
	isDialed       atomic.Bool
	defaultAccount client.AccountID
	catalog        atomic.Pointer[client.Catalog]
	// appliedCancelIDs and lastAppliedID await the next settlement. Only the client's callbacks use them.
	appliedCancelIDs []uint64
	lastAppliedID    uint64
	// bundles maps the tag of each submitted bundle with several requests to that bundle.
	bundles sync.Map
	// lastSubmittedID is the last request that this process has passed to the client. A later one has not left it.
	lastSubmittedID atomic.Uint64
	abandoned       abandonedOrders
	superseded      supersededQuotes
	// startMS is when Run was called. isCurrent is set once the state includes every envelope that was sent before.
	startMS   int64
	isCurrent atomic.Bool
	// expectedCurrentTime is when isCurrent is set if batches settle at their interval.
	expectedCurrentTime time.Time
	// outboxChanged wakes the FIX session.
	outboxChanged chan struct{}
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
	opened, err := options.loadJournal()
	if err != nil {
		return fmt.Errorf("state directory %s: %w", options.Directory, err)
	}
	b := &bridge{Options: options, journal: opened, startMS: time.Now().UnixMilli(), outboxChanged: make(chan struct{}, 1)}
	if options.CancelOnDisconnect {
		b.abandoned.lastID.Store(readState(opened, func(s *state) uint64 { return s.LastID }))
	}
	err = b.connectAndServe(ctx, endpoint)
	if client.IsBatchLost(err) {
		err = fmt.Errorf("%w; reconcile the session's orders and fills with kiwara statement, and use a new directory", err)
	}
	return errors.Join(err, b.checkOrdersClosed(), opened.close())
}

// loadJournal returns a failed journal under CancelOnDisconnect if the directory can only be read.
func (o *Options) loadJournal() (opened *journal, err error) {
	id, watchdog := identity{journalVersion, o.Network.ID, o.Trader.ID, o.sessionID().String()}, &diskWatchdog{}
	if o.CancelOnDisconnect {
		watchdog.timeout = diskTimeout
	}
	directory, err := runWithTimeout(watchdog, func() (storage.FS, error) { return storage.OpenDirectory(o.Directory) })
	if err == nil {
		opened, err = openJournal(directory, id, watchdog)
	}
	if err != nil && o.CancelOnDisconnect {
		if scanned := scanJournal(storage.OpenReadOnlyDirectory(o.Directory), id, err); scanned != nil {
			return scanned, nil
		}
	}
	return opened, err
}

func (b *bridge) connectAndServe(ctx context.Context, endpoint *listener.Endpoint) (err error) {
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if b.client, err = client.Dial(connectContext, client.Config{
		Network: b.Network, Traders: []client.Trader{b.Trader}, OnSettlement: b.handleSettlement, OnEnvelope: b.handleEnvelope,
		AfterBatch: readState(b.journal, func(s *state) *uint64 { return s.Batch }),
	}); err != nil {
		return err
	}
	defer b.client.Close()
	b.isDialed.Store(true)
	trader, err := b.client.GetTrader(connectContext, b.Trader.ID)
	if err = errors.Join(err, b.refreshCatalog(connectContext)); err != nil {
		return err
	}
	if trading.IsReadOnly(trader, b.Trader.Key.PublicKey()) {
		return errors.New("the key is read-only, expected one that can trade")
	}
	if len(trader.Accounts) > 0 {
		b.defaultAccount = client.AccountID(trader.Accounts[0].First)
	}
	background, stopBackground := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopBackground()
	if b.CancelOnDisconnect {
		workers.Go(func() { b.retryCancels(background) })
	}
	isRestart := readState(b.journal, func(s *state) bool { return s.LastID != 0 })
	b.isCurrent.Store(!isRestart)
	err = b.recordStart(trader.Batch)
	if earlier := readState(b.journal, listEarlierRequests); len(earlier.ids) > 0 {
		workers.Go(func() { b.retryUntilResolved(background, earlier) })
	}
	if err == nil {
		if isRestart {
			b.cancelSupersededQuotes(0)
			b.expectedCurrentTime = b.estimateCurrentTime()
			workers.Go(func() { b.applyEarlierEnvelopes(background) })
		}
		err = b.serve(ctx, endpoint, trader.Batch)
	}
	b.finishRequests(background)
	return cmp.Or(err, b.client.Err())
}

// recordStart stores a new barrier and, on the first start, the batch after which a restart must resume.
// A bridge with another directory may have received any request up to that start.
func (b *bridge) recordStart(settledBatch uint64) error {
	id := b.client.NewOrderID()
	err := b.journal.stageEntry(func(s *state) *entry {
		e := &entry{BarrierID: max(id, chooseBarrierID(s.LastID))}
		if s.Batch == nil {
			e.Batch = &settledBatch
		}
		if s.LastID == 0 { // The stream may have set Batch already.
			e.PrunedUntilMS = time.Now().UnixMilli()
		}
		return e
	})
	return cmp.Or(err, b.journal.flush())
}

// serve accepts connections, once the state includes settledBatch and the batches before the start, until ctx ends or the journal or the client fails.
func (b *bridge) serve(ctx context.Context, endpoint *listener.Endpoint, settledBatch uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-ctx.Done():
		case <-b.journal.failed:
		case <-b.client.Done():
		}
		cancel()
	}()
	b.waitUntilCurrent(ctx, max(settledBatch, b.findStartBatch(ctx)))
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The caller reports a failure of the journal or the client.
	}
	// If the directory is an old copy, its successor may have sent the reports so far.
	if err := b.journal.stageEntry(func(*state) *entry { return &entry{MayRepeatOutbox: true} }); err != nil {
		return nil //nolint:nilerr // The caller reports a failure of the journal.
	}
	socket, err := endpoint.Listen()
	if err != nil {
		return err
	}
	b.Logger.Info("accepting FIX connections", "address", b.ListenAddress, "session", b.sessionID().String())
	fixsession.Serve(ctx, socket, fixsession.Config{
		SenderCompID: b.SenderCompID, TargetCompID: b.TargetCompID, Password: b.Password, Logger: b.Logger,
		Application: &application{bridge: b}, RequestTypes: slices.Collect(maps.Keys(schemas)), ReportQueued: b.outboxChanged,
		CancelsOnDisconnect: b.CancelOnDisconnect,
	})
	return nil
}

// finishRequests closes the abandoned orders, and then waits for what is still in flight.
func (b *bridge) finishRequests(ctx context.Context) {
	b.waitForCancels()
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for ctx.Err() == nil && b.hasPendingRequests() {
		time.Sleep(retryInterval)
	}
	_ = b.client.Drain(ctx) // A repeated cancel is no request, and needs its reveal too.
}

func (b *bridge) hasPendingRequests() bool {
	return readState(b.journal, func(s *state) bool { return len(s.Requests) > 0 })
}

func (b *bridge) refreshCatalog(ctx context.Context) error {
	catalog, err := b.client.GetCatalog(ctx)
	if err == nil {
		b.catalog.Store(catalog)
	}
	return err
}

func (b *bridge) handleSettlement(settlement *client.Settlement) {
	e := &entry{Batch: &settlement.Batch, TimeMS: settlement.TimeMS, AppliedCancelIDs: b.appliedCancelIDs}
	b.appliedCancelIDs = nil
	if len(settlement.Traders) > 0 {
		e.Records = settlement.Traders[0].Encoded
	}
	// The directory may be an old copy, whose successor received the request for such an order.
	if !b.isCurrent.Load() && readState(b.journal, func(s *state) bool { return s.hasUnrequestedOrder(e.Records) }) {
		e.PrunedUntilMS, e.MayLackOrdersBeforeMS = b.startMS, b.startMS
	}
	b.commitReports(e)
	b.cancelSupersededQuotes(b.lastAppliedID)
}

func (b *bridge) failRequests(cause error, ids ...uint64) {
	b.commitReports(&entry{FailedIDs: ids, Reason: cause.Error(), TimeMS: time.Now().UnixMilli()})
	b.cancelSupersededQuotes(0)
}

// commitReports commits an entry that may queue reports. A failure ends serve through journal.failed.
func (b *bridge) commitReports(e *entry) {
	b.journal.stageOutcome(e)
	select { // The session numbers the reports during the sync, and writes them after it.
	case b.outboxChanged <- struct{}{}:
	default:
	}
	_ = b.journal.flush()
}
