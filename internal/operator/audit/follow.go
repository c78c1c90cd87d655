package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	maxCursorBytes = 1 << 10
	// The exported files show every order, so other users cannot read them.
	exportDirectoryMode, exportFileMode = 0o750, 0o640
)

// exportCursor names the last result that an output directory has received. Its files may be deleted once they are read.
type exportCursor struct {
	Network      protocol.Hash `json:"network"`
	Batch        uint64        `json:"batch"`
	ResultDigest protocol.Hash `json:"result_digest"`
}

// Follower exports a table to one file per segment of the archive, as those appear. One may run per table and directory.
type Follower struct {
	Archive         *Archive
	Table           Table
	OutputDirectory string
	// From is the first batch, unless an earlier run has left a cursor.
	From         Bound
	PollInterval time.Duration
	// OnFile is called once a file is complete, and OnRetry with each error that Run outlasts.
	OnFile  func(path string)
	OnRetry func(error)

	// cursor is zero before the first file.
	cursor exportCursor
	// pendingBatch is the last batch of the file that is being written, or 0 before the first.
	pendingBatch uint64
}

func (f *Follower) getCursorPath() string {
	return filepath.Join(f.OutputDirectory, string(f.Table)+".cursor.json")
}

// Run returns nil when ctx ends. It waits for a store that does not answer. Any other error may come from an unknown key replacement
// or recovery, so it starts again from the cursor with the amendments of a later snapshot, and fails if that completes no file.
func (f *Follower) Run(ctx context.Context) error {
	if err := f.loadCursor(); err != nil {
		return err
	}
	// failedCursor is the cursor at the last error, or nil.
	var failedCursor *exportCursor
	for {
		err := f.exportSegments(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case storage.IsUnavailable(err):
		case failedCursor != nil && *failedCursor == f.cursor:
			return f.Archive.explainExportError(ctx, err)
		default:
			failedCursor = new(f.cursor)
		}
		if !storage.IsUnavailable(err) {
			if err = f.waitForSnapshot(ctx, err); err == nil {
				continue
			}
			failedCursor = nil
		}
		f.OnRetry(err)
		f.waitForPoll(ctx)
	}
}

// waitForSnapshot returns once ctx has ended, or a snapshot holds the amendments of pendingBatch, or else of every batch that is archived now.
// If the archive has no snapshot at all, it waits only if cause names a replaced key. Its error is that of a store that does not answer.
func (f *Follower) waitForSnapshot(ctx context.Context, cause error) error {
	lastBatch, err := f.Archive.newResultReader().FindLastBatch()
	lastBatch = cmp.Or(f.pendingBatch, lastBatch)
	reportWait := sync.OnceFunc(func() {
		f.OnRetry(fmt.Errorf("it is waiting for an archived snapshot of batch %d or later, whose amendments may explain this error: %w", lastBatch, cause))
	})
	for ; err == nil && ctx.Err() == nil; f.waitForPoll(ctx) {
		var batches []uint64
		batches, err = f.Archive.newInputReader().ListSnapshots()
		isExpected := len(batches) > 0 || errors.Is(cause, protocol.ErrReplacedKey)
		if err != nil || !isExpected || slices.ContainsFunc(batches, func(batch uint64) bool { return batch >= lastBatch }) {
			break
		}
		reportWait()
	}
	if storage.IsUnavailable(err) {
		return err
	}
	f.waitForPoll(ctx)
	return nil
}

func (f *Follower) loadCursor() error {
	if err := storage.CreateDirectories(f.OutputDirectory, exportDirectoryMode); err != nil {
		return err
	}
	switch err := jsonfile.Read(f.getCursorPath(), maxCursorBytes, &f.cursor); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && f.cursor.Network != f.Archive.Network.ID:
		return fmt.Errorf("%s belongs to network %s, expected %s", f.getCursorPath(), f.cursor.Network, f.Archive.Network.ID)
	default:
		return err
	}
}

func (f *Follower) waitForPoll(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(f.PollInterval):
	}
}

// waitForBatch returns the archive's last batch, once that is at least batch.
func (f *Follower) waitForBatch(ctx context.Context, batch uint64) (lastBatch uint64, err error) {
	for reader := f.Archive.newResultReader(); ctx.Err() == nil; f.waitForPoll(ctx) {
		lastBatch, err = reader.FindLastBatch()
		if err != nil || lastBatch >= batch {
			return lastBatch, err
		}
	}
	return 0, ctx.Err()
}

// findFirstBatch requires that the cursor's result is still the archive's.
func (f *Follower) findFirstBatch(ctx context.Context) (uint64, error) {
	if _, err := f.waitForBatch(ctx, max(f.cursor.Batch, f.From.Batch, 1)); err != nil {
		return 0, err
	}
	if f.cursor.Batch == 0 {
		batches, err := f.Archive.resolveRange(f.From, Bound{})
		return batches.FirstBatch, err
	}
	if _, err := f.Archive.resolveRange(Bound{}, Bound{}); err != nil {
		return 0, err
	}
	header, err := f.Archive.newResultReader().ReadHeader(f.cursor.Batch)
	if err == nil && header.Digest(f.Archive.Network) != f.cursor.ResultDigest {
		err = fmt.Errorf("the exported result of batch %d is not the archive's, as after a disaster recovery that has lost it; "+
			"discard the rows after that recovery's last batch, delete %s, and pass --from", f.cursor.Batch, f.getCursorPath())
	}
	return f.cursor.Batch + 1, err
}

// exportSegments returns only with an error.
func (f *Follower) exportSegments(ctx context.Context) error {
	nextBatch, err := f.findFirstBatch(ctx)
	if err != nil {
		return err
	}
	exporter, err := f.Archive.newExporter(f.Table, nextBatch)
	segmentBatches := resultarchive.CountSegmentBatches(f.Archive.Network)
	for err == nil {
		if recovery := f.Archive.Network.FindRecovery(nextBatch); recovery != nil {
			nextBatch = recovery.ResumeBatch
			continue
		}
		batches := Range{FirstBatch: nextBatch, LastBatch: (nextBatch + segmentBatches - 1) / segmentBatches * segmentBatches}
		if _, err = f.waitForBatch(ctx, batches.LastBatch); err == nil {
			f.pendingBatch = batches.LastBatch
			err = f.writeFile(ctx, exporter, batches)
		}
		nextBatch = batches.LastBatch + 1
	}
	return err
}

// writeFile moves the cursor last. After a crash before that, the next run writes the same file again.
func (f *Follower) writeFile(ctx context.Context, exporter *exporter, batches Range) error {
	path := filepath.Join(f.OutputDirectory, fmt.Sprintf("%s-%012d-%012d.csv", f.Table, batches.FirstBatch, batches.LastBatch))
	err := storage.StreamPlainFile(path, exportFileMode, func(output io.Writer) error { return exporter.writeTable(ctx, batches, output) })
	if err != nil {
		return err
	}
	header := &exporter.results.lastHeader
	cursor := exportCursor{f.Archive.Network.ID, header.Batch, header.Digest(f.Archive.Network)}
	if err := jsonfile.Write(f.getCursorPath(), cursor); err != nil {
		return err
	}
	f.cursor = cursor
	f.OnFile(path)
	return nil
}
