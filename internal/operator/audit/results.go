package audit

import (
	"context"
	"errors"
	"fmt"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/clearing/exchange"
	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// resultCursor reads the certified results after a snapshot in batch order, and checks their hash chain.
type resultCursor struct {
	archive *Archive
	reader  *resultarchive.Reader
	chain   hashChain
	builder *catalogBuilder
	// lastHeader and catalog are those of the last batch that was read.
	lastHeader protocol.ResultHeader
	catalog    *client.Catalog
	// snapshotBatch is that of the snapshot, or the last skipped batch that the cursor has passed.
	snapshotBatch, nextBatch uint64
	// start is the state of the snapshot. It is nil for the genesis, and from the first call of visitBatches on.
	start *exchange.Exchange
}

// openResults returns a cursor at the last snapshot before firstBatch.
func (a *Archive) openResults(firstBatch uint64) (*resultCursor, error) {
	spans, err := a.splitRange(Range{FirstBatch: firstBatch, LastBatch: firstBatch})
	if err != nil {
		return nil, err
	}
	batch := spans[0].snapshotBatch
	c := &resultCursor{
		archive: a, reader: a.newResultReader(), chain: hashChain{network: a.Network}, builder: newCatalogBuilder(a.Genesis), snapshotBatch: batch, nextBatch: batch + 1,
	}
	if batch > 0 {
		state, err := replay.RestoreArchived(a.Genesis, a.newInputReader(), batch)
		if err != nil {
			return nil, err
		}
		c.start = state.Exchange
		c.scanStart(c.builder)
	}
	c.catalog, err = c.builder.getCatalog()
	return c, err
}

// scanStart passes visitor the rows of the snapshot. It must precede visitBatches.
func (c *resultCursor) scanStart(visitor shardstate.Visitor) {
	if c.start == nil {
		c.start = exchange.New(c.archive.Genesis, c.archive.Network, 0)
	}
	rows := c.start.Snapshot()
	rows.ScanShardState(visitor)
	rows.Release()
}

// visitBatches calls visit for each further batch up to lastBatch that has a result.
func (c *resultCursor) visitBatches(ctx context.Context, lastBatch uint64, visit func(*ledgerrpc.Entry) error) error {
	for c.start = nil; c.nextBatch <= lastBatch; c.nextBatch++ {
		if recovery := c.archive.Network.FindRecovery(c.nextBatch); recovery != nil {
			c.snapshotBatch, c.chain.previousDigest = c.nextBatch, &recovery.ResultDigest
			continue
		}
		entry, err := c.reader.ReadBatch(c.nextBatch)
		if err != nil {
			return err
		}
		if err := c.chain.appendHeader(&entry.Certificate.Header); err != nil {
			return err
		}
		c.lastHeader = entry.Certificate.Header
		c.builder.addBatch(entry)
		if c.catalog, err = c.builder.getCatalog(); err != nil {
			return err
		}
		if err := errors.Join(visit(entry), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// explainExportError adds to err, which may be nil, that amendments are missing if the newest snapshot suggests so.
func (a *Archive) explainExportError(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil || storage.IsUnavailable(err) {
		return err
	}
	if keyErr := a.checkNewestSnapshotKeys(); keyErr != nil {
		return fmt.Errorf("%w; an unknown disaster recovery may have skipped that batch; %s: %w", err, missingAmendmentAdvice, keyErr)
	}
	return err
}
