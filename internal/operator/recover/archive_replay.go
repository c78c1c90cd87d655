package recover

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// archiveReplay recomputes batches from the inputs in the stores and in the matchers' spools. Whoever can write those can
// alter an envelope key or a block, so a result counts only once the hash chain leads from it to a certified header.
type archiveReplay struct {
	archivedSnapshots
	// findOtherDigest is findDigest without the certificates that accompany the inputs.
	findDigest, findOtherDigest digestFinder
	// snapshotAmendments are those of the newest snapshot.
	snapshotAmendments []protocol.LiveAmendment
	// finalizedBatch is the last batch whose blocks, with their live amendments, a snapshot or a finalization authenticates.
	finalizedBatch uint64
	// acceptedDigests is Request.AcceptedAmendments.
	acceptedDigests []protocol.Hash
	// cursor is nil before the first use. It has cleared queue, whose batches up to authenticatedBatch are authenticated.
	cursor             *replayCursor
	queue              []*ledgerrpc.Entry
	authenticatedBatch uint64
	// highestBatch is the highest batch that any replay has cleared.
	highestBatch uint64
}

// listReaders returns, for each store, a reader that prefers its inputs.
func (a *archiveReplay) listReaders() (readers []inputarchive.Reader) {
	stores := a.archive.Stores.Stores
	for first := range stores {
		rotated := slices.Concat(stores[first:], stores[:first])
		readers = append(readers, inputarchive.Reader{Network: a.archive.Network, Stores: newStoreGroup(rotated), HasFixedOrder: true})
	}
	return readers
}

// adoptAmendments takes those of the newest snapshot, an earlier recovery included, and those of the blocks after it.
// It repeats that while it finds any, because a replaced key may verify a later snapshot.
func (a *archiveReplay) adoptAmendments() error {
	network := a.archive.Network
	for {
		knownCount := len(network.LiveAmendments())
		newest, err := a.restoreNewest(math.MaxUint64)
		if err != nil {
			return err
		}
		a.snapshotAmendments = newest.Position.State.Amendments
		for index := range a.snapshotAmendments {
			if amendment := &a.snapshotAmendments[index]; !amendment.HasSameContent(&network.LiveAmendments()[index]) {
				return fmt.Errorf("live amendment %d of the archived snapshot of batch %d is %s from batch %d, unlike that of another source; "+
					"omit each data directory and --amendment that has missed a recovery", amendment.Sequence, newest.Exchange.Header().Batch, amendment.Change.Kind, amendment.EffectiveBatch)
			}
		}
		unproven, err := a.adoptFinalizedAmendments(newest.Position)
		if err != nil {
			return err
		}
		keyErr := a.adoptLaterSnapshotAmendments(newest.Exchange.Header().Batch)
		if storage.IsUnavailable(keyErr) {
			return keyErr
		} else if len(network.LiveAmendments()) > knownCount && newest.Exchange.Header().Batch < slices.Max(a.snapshotBatches) {
			continue
		} else if unproven == nil {
			return keyErr
		}
		return fmt.Errorf("live amendment %d, %.200q from batch %d, is in the archived inputs after batch %d, but nothing shows that the network has adopted it. "+
			"If it has, add a data directory or an --amendment that holds it, or pass --accept-amendment %s. Otherwise a store has been altered: omit it, or remove those inputs",
			unproven.Sequence, unproven.Change.String(), unproven.EffectiveBatch, a.finalizedBatch, unproven.Digest(network))
	}
}

// adoptFinalizedAmendments takes those of the finalized blocks after base, and the accepted ones. It returns the first other one, or nil.
func (a *archiveReplay) adoptFinalizedAmendments(base ordering.Position) (*protocol.LiveAmendment, error) {
	network, finalized := a.archive.Network, base
	var ends []ordering.Position
	for _, reader := range a.listReaders() {
		proven, last, err := replay.ReadArchivedChain(reader, base)
		if err != nil {
			return nil, err
		}
		if proven.BlockID.Height > finalized.BlockID.Height {
			finalized = proven
		}
		ends = append(ends, last)
	}
	a.finalizedBatch = max(base.State.CutBatch, finalized.State.ClosedBatch)
	if err := finalized.State.AdoptAmendments(network, math.MaxUint64); err != nil {
		return nil, err
	}
	for _, last := range ends {
		// A copy that ends within the finalized blocks and has other amendments is altered.
		for index := len(network.LiveAmendments()); index < len(last.State.Amendments) && last.BlockID.Height > finalized.BlockID.Height; index++ {
			amendment := &last.State.Amendments[index]
			if !slices.Contains(a.acceptedDigests, amendment.Digest(network)) {
				return amendment, nil
			}
			if err := network.AdoptFinalized(amendment); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}

// findCertifiedDigest is a digestFinder for the certificates and snapshots that accompany the inputs.
func (a *archiveReplay) findCertifiedDigest(batch uint64) (protocol.Hash, error) {
	network := a.archive.Network
	certificate, err := a.archive.ReadCertificate(batch)
	header := certificate.Header
	if err != nil && !storage.IsUnavailable(err) && slices.Contains(a.snapshotBatches, batch) {
		var state *snapshot.State
		if state, err = replay.RestoreArchived(a.genesis, a.archive, batch); err == nil {
			header = state.Exchange.Header()
		}
	}
	return selectDigest(network, header, err)
}

// recomputeBatch returns neither an entry nor an error if there is no store. Calls must be in increasing batch order.
func (a *archiveReplay) recomputeBatch(batch uint64) (*ledgerrpc.Entry, error) {
	snapshotBatches := a.listSnapshotsUpTo(batch - 1)
	if a.cursor != nil && a.cursor.clearedBatch >= slices.Max(snapshotBatches) {
		if entry, err := a.takeResult(batch); err == nil || storage.IsUnavailable(err) {
			return entry, err
		}
	}
	var firstErr error
	for _, reader := range a.listReaders() {
		a.openCursor(reader, snapshotBatches)
		entry, err := a.takeResult(batch)
		if err == nil || storage.IsUnavailable(err) {
			return entry, err
		}
		firstErr = cmp.Or(firstErr, err)
		if _, err := reader.ReadInputs(batch); errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return nil, firstErr
}

// openCursor starts a replay at the newest intact one of snapshotBatches.
func (a *archiveReplay) openCursor(reader inputarchive.Reader, snapshotBatches []uint64) {
	a.cursor, a.queue, a.authenticatedBatch = &replayCursor{name: "the archive"}, nil, 0
	reader.Network = reader.Network.Clone() // It adopts the amendments of blocks that may be altered.
	for i := len(snapshotBatches) - 1; i >= 0 && a.cursor.replay == nil && !storage.IsUnavailable(a.cursor.err); i-- {
		a.cursor.clearedBatch = snapshotBatches[i]
		a.cursor.replay, a.cursor.err = replay.OpenArchive(a.genesis, reader, snapshotBatches[i], math.MaxUint64)
	}
}

// takeResult clears the batches from batch to the next one that has a certified header.
func (a *archiveReplay) takeResult(batch uint64) (*ledgerrpc.Entry, error) {
	a.queue = slices.DeleteFunc(a.queue, func(entry *ledgerrpc.Entry) bool { return entry.Batch() < batch })
	for a.authenticatedBatch < batch {
		entry, err := a.cursor.clearBatch(max(batch, a.cursor.clearedBatch+1))
		if a.highestBatch = max(a.highestBatch, a.cursor.clearedBatch); err != nil && len(a.queue) > 0 {
			return nil, fmt.Errorf("no certificate authenticates the archived inputs of batches %d to %d, or their blocks are altered or lack a finalization: %w", batch, a.cursor.clearedBatch, err)
		} else if err != nil {
			return nil, err
		}
		isCertified, err := compareWithCertified(a.archive.Network, a.findDigest, &entry.Certificate.Header)
		if isCertified && entry.Batch() > a.finalizedBatch {
			// A segment's certificate counts only with its finalization, because a live amendment may have been removed from its blocks.
			isCertified, err = compareWithCertified(a.archive.Network, a.findOtherDigest, &entry.Certificate.Header)
		}
		if err != nil {
			a.cursor.err = err
			return nil, fmt.Errorf("the archived inputs of batches %d to %d: %w", batch, entry.Batch(), err)
		}
		if a.queue = append(a.queue, entry); isCertified {
			a.authenticatedBatch = entry.Batch()
		}
	}
	return a.queue[0], nil
}
