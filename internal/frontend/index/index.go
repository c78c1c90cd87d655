// Package index follows a gateway into PostgreSQL or SQLite: one trader's fills and movements, and the candles of every
// market, which it also serves over HTTP. docs/database.md describes the tables and the API.
//
// Each follower has a cursor in the database. One transaction stores the rows of whole batches and advances the cursor
// by compare-and-set, so each row appears exactly once. After any error, a follower starts again from what is stored.
package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/platform/backoff"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	maxFollowerCount = 2
	connectTimeout   = 30 * time.Second
)

var retryBackoff = backoff.Policy{Initial: 100 * time.Millisecond, Max: 5 * time.Second}

// Options configures an index. It needs Trader, Listener or both.
type Options struct {
	Network *client.Network
	// Database is a PostgreSQL URL, or the path of an SQLite file.
	Database string
	// Trader, if set, gets a drop copy.
	Trader *client.Trader
	// Listener, if set, serves the markets, which are then followed.
	Listener net.Listener
	// AfterBatch is the position of a cursor that the database does not have yet.
	AfterBatch uint64
	// DeletesLostBatches deletes the rows of batches that a disaster recovery has voided, where the index would otherwise stop.
	DeletesLostBatches bool
	Logger             *slog.Logger
}

// exchange is the part of a client.Client that followers use.
type exchange interface {
	trading.Exchange
	GetSeenCut() client.SeenCut
	GetKeys(ctx context.Context, trader client.TraderID) ([]*kiwarav1.TraderKey, error)
}

// follower keeps some tables complete up to its cursor.
type follower interface {
	getCursorName() string
	// checkOwnership fails if another application has created a table that the follower writes. It must precede the creation of the cursor.
	checkOwnership(ctx context.Context, t *transaction) error
	// followBatches starts at the stored cursor, and runs until an error. It calls onCommit after each transaction.
	followBatches(ctx context.Context, exchange exchange, onCommit func()) error
	// deleteRowsAfter deletes at least the rows after lastBatch, and returns the batch up to which the tables are still complete.
	deleteRowsAfter(ctx context.Context, t *transaction, lastBatch uint64) (uint64, error)
}

type indexer struct {
	Options
	database  *database
	followers []follower
}

// Run follows until ctx ends, which is not an error, or until the key, the listener or a cursor has become invalid.
func Run(ctx context.Context, options Options) error {
	opened, err := openDatabase(ctx, options.Database, options.Network.ID.String())
	if err != nil {
		return err
	}
	defer opened.Close()
	i := &indexer{Options: options, database: opened}
	if options.Trader != nil {
		i.followers = append(i.followers, &dropCopy{opened, options.Trader.ID, options.Trader.Key.PublicKey()})
	}
	if options.Listener != nil {
		i.followers = append(i.followers, &marketFollower{opened})
	}
	err = i.runFollowers(ctx)
	switch {
	case ctx.Err() != nil:
		return nil
	case client.IsBatchLost(err):
		return fmt.Errorf("%w. The database may have rows of batches that the exchange has lost. After a recovery, save those that you need and "+
			"restart with --delete-lost-batches; after a restore from backups, use a new database", err)
	}
	return err
}

func (i *indexer) runFollowers(ctx context.Context) error {
	if err := i.createCursors(ctx); err != nil {
		return err
	}
	if i.DeletesLostBatches {
		if err := i.deleteLostBatches(ctx); err != nil {
			return err
		}
	}
	sdk, err := i.dialFromCursors(ctx)
	if err != nil {
		return err
	}
	defer sdk.Close()
	group, ctx := errgroup.WithContext(ctx)
	for _, current := range i.followers {
		group.Go(func() error { return i.followWithRetries(ctx, sdk, current) })
	}
	if i.Listener != nil {
		i.Logger.Info("serving HTTP", "address", i.Listener.Addr().String())
		server := newHTTPServer(i.database, i.Logger)
		context.AfterFunc(ctx, func() { _ = server.Close() }) // Serve reports the listener's errors.
		group.Go(func() error { return server.Serve(i.Listener) })
	}
	return group.Wait()
}

func (i *indexer) createCursors(ctx context.Context) error {
	return i.database.runWrite(ctx, func(t *transaction) error {
		for _, current := range i.followers {
			if err := current.checkOwnership(ctx, t); err != nil {
				return err
			}
			if err := t.createCursor(ctx, current.getCursorName(), i.AfterBatch); err != nil {
				return err
			}
		}
		return nil
	})
}

func (i *indexer) dialGateway(ctx context.Context, config client.Config) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	config.Network = i.Network
	return client.Dial(ctx, config)
}

// dialFromCursors returns a client that stops if the network's chain contradicts what the database holds.
func (i *indexer) dialFromCursors(ctx context.Context) (*client.Client, error) {
	var config client.Config
	if i.Trader != nil {
		config.Traders = []client.Trader{*i.Trader}
	}
	for _, current := range i.followers {
		position, err := i.database.readCursor(ctx, current.getCursorName())
		if err != nil {
			return nil, err
		}
		if position.seenCut.Batch > config.SeenCut.Batch {
			config.SeenCut = position.seenCut
		}
		i.Logger.Info("following", "cursor", position.name, "after_batch", position.batch)
	}
	return i.dialGateway(ctx, config)
}

// deleteLostBatches moves each cursor that a recovery has voided back to the restored batch.
func (i *indexer) deleteLostBatches(ctx context.Context) error {
	sdk, err := i.dialGateway(ctx, client.Config{DisableStandby: true})
	if err != nil {
		return err
	}
	sdk.Close()
	for _, current := range i.followers {
		if err := i.rewindFollower(ctx, current, sdk.Network()); err != nil {
			return fmt.Errorf("delete the lost batches of the cursor %q: %w", current.getCursorName(), err)
		}
	}
	return nil
}

func (i *indexer) rewindFollower(ctx context.Context, rewound follower, network *client.Network) error {
	return i.database.runWrite(ctx, func(t *transaction) error {
		position, err := t.readCursor(ctx, rewound.getCursorName())
		if isLost := network.CheckNotLost(position.batch) != nil; err != nil || !isLost {
			return err
		}
		restoredBatch := network.FindRecovery(position.batch).LastBatch
		batch, err := rewound.deleteRowsAfter(ctx, t, restoredBatch)
		if err != nil {
			return err
		}
		i.Logger.Warn("deleting the rows of lost batches", "cursor", position.name, "restored_batch", restoredBatch, "last_lost_batch", position.batch)
		return t.replaceCursor(ctx, position.batch, cursor{name: position.name, batch: batch})
	})
}

// followWithRetries outlasts outages of the network and the database, and other processes that advance the same cursor.
func (i *indexer) followWithRetries(ctx context.Context, sdk *client.Client, current follower) error {
	for failureCount := 0; ; failureCount++ {
		err := current.followBatches(ctx, sdk, func() { failureCount = 0 })
		refusal, isRefusal := errors.AsType[*client.Error](err)
		switch {
		case sdk.Err() != nil:
			return sdk.Err()
		case ctx.Err() != nil || isRefusal && !refusal.IsTransient():
			return err
		}
		if !errors.Is(err, errCursorMoved) {
			i.Logger.Warn("starting again from the stored cursor", "cursor", current.getCursorName(), "error", err)
		}
		if err := retryBackoff.Wait(ctx, failureCount); err != nil {
			return err
		}
	}
}
