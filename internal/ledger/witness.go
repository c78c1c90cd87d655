package ledger

import (
	"errors"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// settlementBound, if not 0, is at least every batch that had settled before the node's start.
type settlementBound uint64

// addBound keeps the lowest proven bound.
func (b *settlementBound) addBound(batch uint64, isProven bool) {
	if isProven && (*b == 0 || batch < uint64(*b)) {
		*b = settlementBound(max(batch, 1))
	}
}

// isReachedBy reports whether a log that ends at lastBatch has every batch that had settled before the start.
func (b *settlementBound) isReachedBy(lastBatch uint64) bool {
	return *b != 0 && lastBatch >= uint64(*b)
}

// witnessState tells whether the logs hold every batch that this key has announced. Only then does the node count in a read quorum.
//
// A start casts doubt on that if the logs are empty, are a copy or have read errors. The node is a witness again once it holds
// the batch of peers.Set.FindAnnouncementBound. Package witnessfile carries the doubt over a restart.
type witnessState struct {
	environment node.Environment
	root        storage.FS

	isWitness bool
	// isDurable is set once isWitness needs no file of package witnessfile, and none denies it.
	isDurable bool
	// isEndUnknown is set from a start with read errors until the node holds confirmedBatch. A peer must not take the readable end of
	// the log for this node's progress, so it announces nothing, as if it were down.
	isEndUnknown  bool
	requiredBatch settlementBound
	// confirmedBatch, if not 0, is the first result of peers.Set.FindLatestBatch.
	confirmedBatch uint64
}

// loadFiles must follow the opening of the logs, and precede the first append. key may be nil.
func (w *witnessState) loadFiles(key *signature.PrivateKey, hasBatch, hasReadErrors bool) error {
	if key != nil {
		if err := witnessfile.RecordKey(w.root, key.PublicKey()); err != nil {
			return err
		}
	}
	w.isEndUnknown = hasReadErrors
	switch {
	case !hasReadErrors && witnessfile.ReadConfirmedBatch(w.root) > 0:
		w.requiredBatch = settlementBound(witnessfile.ReadConfirmedBatch(w.root))
	case witnessfile.IsUnconfirmed(w.root):
		w.environment.Logger().Warn("the logs were empty or a copy at this or an earlier start: starting matchers do not count this node until running ones or its siblings confirm the latest batch",
			"file", witnessfile.DirectoryName+"/"+witnessfile.UnconfirmedName)
	case hasReadErrors: // The log itself records them.
	case hasBatch || key != nil && witnessfile.HasUnusedKey(w.root, key.PublicKey()):
		w.isWitness, w.requiredBatch = true, 1
	default:
		return witnessfile.RecordUnconfirmed(w.root)
	}
	return nil
}

// advance takes the announced batch and every shard of the node. It must not be called once isDurable is set.
func (w *witnessState) advance(announcedBatch uint64, peerSet *peers.Set, shards []int) {
	w.requiredBatch.addBound(peerSet.FindAnnouncementBound(shards))
	// The batches through requiredBatch may need this node's announcements in order to be cut.
	latestBatch, isConfirmed := peerSet.FindLatestBatch(shards)
	if isConfirmed && w.confirmedBatch == 0 {
		w.confirmedBatch = max(latestBatch, 1)
	}
	if w.confirmedBatch > 0 && announcedBatch >= w.confirmedBatch {
		w.isEndUnknown = false
	}
	if !w.requiredBatch.isReachedBy(announcedBatch) {
		return
	}
	w.isWitness, w.isEndUnknown = true, false
	// Like the opening of a group, this syncs on the event loop once per start.
	err := witnessfile.RemoveFiles(w.root)
	w.isDurable = err == nil
	if err != nil {
		w.environment.Logger().Warn("cannot remove the files of a directory", "directory", witnessfile.DirectoryName, "error", err)
	}
}

// AcceptLoss makes the stopped node with root and key a witness of its logs as they are. Batches that only it had helped to settle may then be lost.
func AcceptLoss(root storage.FS, assignments []ledgerrpc.Assignment, key protocol.PublicKey) error {
	for _, assignment := range assignments {
		directory, err := OpenGroupDirectory(root, assignment)
		if err == nil && IsJoining(directory) {
			err = errors.Join(directory.Remove(joiningName), directory.Sync())
		}
		if err != nil {
			return err
		}
	}
	if err := witnessfile.RemoveFiles(root); err != nil {
		return err
	}
	return witnessfile.RecordUnusedKey(root, key)
}

// findUnreadyReason returns "" once the end of the log is known.
func (w *witnessState) findUnreadyReason() string {
	if !w.isEndUnknown {
		return ""
	}
	return "the log had read errors that may hide settled batches: waiting to catch up with running matchers, or with every sibling. " +
		"If neither can confirm the last batch, copy the data directory to a working disk, without its file birth-time"
}
