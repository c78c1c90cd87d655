package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"

	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/patch"
)

// A file of patchedFileVersion has, in place of the state, the batch of its base and then a patch, or nothing if it equals the base.
const (
	patchedFileVersion = 2
	baseSuffix         = ".base"
	// seriesCount gives each retained snapshot another base, so that one damaged file leaves one of them.
	seriesCount = retainedCount
)

// minPatchedBytes is the length below which a snapshot is written whole.
const minPatchedBytes = 256 << 10

func (f Files) getSeries(batch uint64) uint64 {
	return batch / f.Network.Parameters.SnapshotIntervalBatches % seriesCount
}

// patchWriter writes the periodic snapshots, at a pace that leaves most of the disk's time to the log. Its calls must not overlap.
type patchWriter struct {
	files       Files
	series      [seriesCount]patch.Series
	baseBatches [seriesCount]uint64
}

func (w *patchWriter) writeSnapshot(snapshot *state.Encoding) error {
	if snapshot.CountBytes() < minPatchedBytes {
		return w.files.Write(snapshot.Join(nil))
	}
	batch, directory := snapshot.Batch, w.files.Directory
	index := w.files.getSeries(batch)
	encoded, isPatch := w.series[index].EncodeNext(snapshot.ProducePieces)
	if !isPatch {
		if err := w.files.writeBase(batch, encoded); err != nil {
			w.series[index].DiscardBase()
			return err
		}
		w.baseBatches[index], encoded = batch, nil
	}
	header := appendShards(append(slices.Clone(w.files.Network.ID[:]), patchedFileVersion), snapshot.Shards)
	return storage.WriteFileFrom(directory, formatName(batch, snapshotSuffix), paceContent(binary.AppendUvarint(header, w.baseBatches[index]), encoded))
}

// writeBase also removes the later bases of its series, which a node that has restarted from an earlier batch may
// have. A snapshot's base is thus always the last of its series up to its batch.
func (f Files) writeBase(batch uint64, content []byte) error {
	names, err := f.Directory.List()
	for _, other := range listBatches(names, baseSuffix) {
		if other > batch && f.getSeries(other) == f.getSeries(batch) {
			err = errors.Join(err, f.Directory.Remove(formatName(other, baseSuffix)))
		}
	}
	if err != nil {
		return err
	}
	return storage.WriteFileFrom(f.Directory, formatName(batch, baseSuffix), paceContent(nil, content))
}

// discardBase follows a failure to read the snapshot of batch, whose base may be damaged.
func (w *patchWriter) discardBase(batch uint64) { w.series[w.files.getSeries(batch)].DiscardBase() }

func paceContent(header, content []byte) iter.Seq[[]byte] {
	const partBytes = 1 << 20
	return storage.Pace(slices.Values(slices.AppendSeq([][]byte{header}, slices.Chunk(content, partBytes))))
}

// readPatched reads what follows patchedFileVersion.
func (f Files) readPatched(decoder *codec.Decoder) (state.Snapshot, error) {
	snapshot := state.Snapshot{Shards: readShards(decoder)}
	baseBatch := decoder.Uvarint()
	baseName, encoded := formatName(baseBatch, baseSuffix), decoder.Raw(decoder.Remaining())
	if err := decoder.Finish(); err != nil {
		return snapshot, err
	}
	base, err := storage.ReadFile(f.Directory, baseName)
	if errors.Is(err, fs.ErrNotExist) {
		return snapshot, fmt.Errorf("%w: %s is missing", storage.ErrCorrupt, baseName)
	}
	if snapshot.Data = base; err == nil && snapshot.Batch() != baseBatch {
		return snapshot, fmt.Errorf("%w: batch of %s is %d, expected %d", storage.ErrCorrupt, baseName, snapshot.Batch(), baseBatch)
	}
	if err != nil || len(encoded) == 0 {
		return snapshot, err
	}
	if snapshot.Data, err = patch.Apply(base, encoded); err != nil {
		return snapshot, fmt.Errorf("%w: %s: %w", storage.ErrCorrupt, baseName, err)
	}
	return snapshot, nil
}

// listObsoleteBases returns the names of the bases that a later one has replaced before any of the snapshots in names.
func (f Files) listObsoleteBases(names []string) (obsolete []string) {
	bases, snapshots := listBatches(names, baseSuffix), listBatches(names, snapshotSuffix)
	for index, base := range bases {
		isInSeries := func(batch uint64) bool { return f.getSeries(batch) == f.getSeries(base) }
		offset := slices.IndexFunc(bases[index+1:], isInSeries)
		if offset >= 0 && !slices.ContainsFunc(snapshots, func(batch uint64) bool { return isInSeries(batch) && batch >= base && batch < bases[index+1+offset] }) {
			obsolete = append(obsolete, formatName(base, baseSuffix))
		}
	}
	return obsolete
}
