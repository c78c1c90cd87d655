package recover

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// directoryReplays recomputes batches from the matchers' directories. Their blocks are finalized and name every
// chunk, so only their envelope keys need other evidence.
type directoryReplays struct {
	network    *protocol.Network
	findDigest digestFinder
	cursors    []*directoryCursor
	// trustsKeys is Request.TrustsEnvelopeKeys.
	trustsKeys bool
}

type directoryCursor struct {
	replayCursor
	node node.ID
	// directory is nil if it could not be opened.
	directory *replay.Directory
	// unopenedBatches holds the batches in which an admitted envelope has no body.
	unopenedBatches map[uint64]bool
}

func (d *directoryReplays) addDirectory(genesis *protocol.Genesis, source Source) {
	cursor := &directoryCursor{replayCursor: replayCursor{name: source.Node.String()}, node: source.Node, unopenedBatches: map[uint64]bool{}}
	if cursor.directory, cursor.err = replay.OpenDirectory(genesis, d.network, source.FS); cursor.err == nil {
		cursor.replay, cursor.clearedBatch = cursor.directory.Replay, cursor.directory.Start.Batch
		cursor.replay.OnInput = cursor.recordUnopened
	}
	d.cursors = append(d.cursors, cursor)
}

func (c *directoryCursor) recordUnopened(input *protocol.BatchInput) {
	for i := range input.Envelopes {
		if envelope := &input.Envelopes[i]; envelope.Verdict == protocol.VerdictAdmitted && envelope.Body == nil {
			c.unopenedBatches[input.Batch] = true
			return
		}
	}
}

// findSnapshotDigest returns the digest of the result of batch if a replay starts at its certified snapshot, or else zero.
func (d *directoryReplays) findSnapshotDigest(batch uint64) protocol.Hash {
	for _, cursor := range d.cursors {
		if cursor.replay != nil && cursor.replay.Start.Batch == batch {
			return cursor.replay.Start.Digest(d.network)
		}
	}
	return protocol.Hash{}
}

// recomputeBatch returns the first authenticated result that follows previousDigest. Without directories it returns neither an entry nor an error.
func (d *directoryReplays) recomputeBatch(batch uint64, previousDigest protocol.Hash) (*ledgerrpc.Entry, error) {
	var failures error
	for _, cursor := range d.cursors {
		entry, err := cursor.clearBatch(batch)
		if err == nil {
			err = d.authenticateResult(cursor, &entry.Certificate.Header, previousDigest)
		}
		if err == nil {
			return entry, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// authenticateResult lets the replay continue after a result that is only unconfirmed, which another source may supply.
func (d *directoryReplays) authenticateResult(cursor *directoryCursor, header *protocol.ResultHeader, previousDigest protocol.Hash) error {
	if header.Previous != previousDigest {
		return cursor.rejectResult(fmt.Errorf("batch %d follows header %s, expected %s", header.Batch, header.Previous, previousDigest))
	}
	if isCertified, err := compareWithCertified(d.network, d.findDigest, header); err != nil {
		return cursor.rejectResult(err)
	} else if isCertified {
		return nil
	}
	if err := d.checkKeys(cursor, header.Batch); errors.Is(err, io.EOF) {
		return cursor.rejectResult(err)
	} else if err != nil {
		return fmt.Errorf("%s: %w", cursor.name, err)
	}
	return nil
}

// checkKeys accepts the envelope keys of batch if f + 1 matchers have them, as a matcher does. That they open every envelope
// proves nothing, because a trader can seal one for another key than the agreed one.
// The error wraps io.EOF if too few matchers have keys for the batch to be certified.
func (d *directoryReplays) checkKeys(cursor *directoryCursor, batch uint64) error {
	keys, err := cursor.directory.ReadKeys(batch)
	if storage.IsUnavailable(err) {
		return err
	} else if err != nil {
		return nil // The replay has needed none.
	}
	// Two copies of one directory count once.
	holders, dissenters, given := map[node.ID]bool{}, map[node.ID]bool{}, map[node.ID]bool{}
	for _, other := range d.cursors {
		if other.directory == nil {
			continue
		}
		given[other.node] = true
		switch otherKeys, err := other.directory.ReadKeys(batch); {
		case storage.IsUnavailable(err):
			return err
		case err != nil:
		case otherKeys.Cut == keys.Cut && bytes.Equal(otherKeys.Keys, keys.Keys):
			holders[other.node] = true
		default:
			dissenters[other.node] = true
		}
	}
	isUndisputed := len(dissenters) == 0 && !cursor.unopenedBatches[batch]
	switch maxFaulty, absentCount := d.network.MaxFaulty(), len(d.network.Matchers)-len(given); {
	case len(holders) > maxFaulty || (isUndisputed && (len(keys.Keys) == 0 || d.trustsKeys)):
		return nil
	case len(holders)+len(dissenters)+absentCount <= maxFaulty:
		return fmt.Errorf("batch %d has no certificate, because only %d matchers have its envelope keys: %w", batch, len(holders)+len(dissenters), io.EOF)
	case isUndisputed:
		return fmt.Errorf("no certificate covers the envelope keys of batch %d, and %d of the given matchers have these; "+
			"expected the directories of %d that agree, or else --trust-envelope-keys", batch, len(holders), maxFaulty+1)
	default:
		return fmt.Errorf("the envelope keys of batch %d leave an envelope malformed or differ between matchers, and %d of the given matchers have these; "+
			"expected the directories of %d that agree", batch, len(holders), maxFaulty+1)
	}
}

// findHighestBatch returns the highest batch that a directory is known to have cleared.
func (d *directoryReplays) findHighestBatch() (batch uint64) {
	for _, cursor := range d.cursors {
		batch = max(batch, cursor.clearedBatch)
	}
	return batch
}

// checkDirectoriesEndAt returns an error unless the matchers can continue a ledger that ends at lastBatch.
func (d *directoryReplays) checkDirectoriesEndAt(lastBatch uint64) error {
	for _, cursor := range d.cursors {
		if cursor.clearedBatch > lastBatch {
			return fmt.Errorf("%s shows that batch %d has settled", cursor.name, cursor.clearedBatch)
		}
	}
	if !slices.ContainsFunc(d.cursors, func(cursor *directoryCursor) bool {
		// A matcher syncs a finalization before it has the keys of that batch.
		isAtEnd := errors.Is(cursor.err, io.EOF) || errors.Is(cursor.err, store.ErrNoKeys)
		return isAtEnd && cursor.clearedBatch >= d.network.ComputeProvenSettledBatch(lastBatch)
	}) {
		return errors.New("expected the directory of a matcher that was current")
	}
	// Any f + 1 vote logs include a finalize vote for each finalized block. A quorum of them and at most f matchers
	// without a log thus finalizes every later block again, which gives the same results.
	if currentCount, _ := d.countVoteLogs(lastBatch); currentCount <= d.network.MaxFaulty() {
		return fmt.Errorf("batch %d may have settled: %d of the given matchers have a current and complete vote log, expected at least %d",
			lastBatch+1, currentCount, d.network.MaxFaulty()+1)
	}
	return nil
}

// countVoteLogs counts the matchers whose vote logs are current and complete, and those of them that have not voted to finalize
// a batch after lastBatch. Every quorum includes one of f + 1 such witnesses, so they show that no later batch has settled.
func (d *directoryReplays) countVoteLogs(lastBatch uint64) (currentCount, witnessCount int) {
	// A matcher may have several directories.
	isCurrent, hasVoted := map[node.ID]bool{}, map[node.ID]bool{}
	for _, cursor := range d.cursors {
		directory := cursor.directory
		if directory == nil {
			continue
		}
		hasVoted[cursor.node] = hasVoted[cursor.node] || directory.VotedBatch > lastBatch
		if directory.HasAllVotes && max(directory.Start.Batch, directory.ClosedBatch) >= d.network.ComputeProvenSettledBatch(lastBatch) {
			isCurrent[cursor.node] = true
		}
	}
	for id := range isCurrent {
		if !hasVoted[id] && !d.isHandingOverKey(id, lastBatch) {
			witnessCount++
		}
	}
	return len(isCurrent), witnessCount
}

// isHandingOverKey reports whether two processes may have voted as id on the batch after lastBatch. One vote log then rules out no vote.
func (d *directoryReplays) isHandingOverKey(id node.ID, lastBatch uint64) bool {
	marginBatches := protocol.KeyHandoverBatches + d.network.Parameters.MaxUnsettledBatches
	return d.network.MemberAt(id, lastBatch-min(lastBatch, marginBatches)).Key != d.network.MemberAt(id, lastBatch+marginBatches).Key
}
