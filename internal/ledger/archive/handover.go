package archive

import (
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// handover reads back the segments that a former voter has, and the voters have pruned, and uploads the lost ones.
// The check that preceded the pruning proves nothing, because the objects may have been lost since.
type handover struct {
	*Config
	// worker is nil until the first task.
	worker *archiving.Worker
	// confirmed holds each shard's batches that have been read back.
	confirmed map[int]ledgerrpc.BatchRanges
}

// ConfirmCopies reports whether each of batches of shard has been read back from a store. Otherwise it starts
// that for the next ones, so call it once per batch interval. Without stores it confirms no batch.
func (a *Archiver) ConfirmCopies(shard int, batches ledgerrpc.BatchRanges) bool {
	unconfirmed := batches.Subtract(a.handover.confirmed[shard])
	if unconfirmed != nil && len(a.handover.Stores) > 0 {
		a.handover.startCheck(shard, unconfirmed)
	}
	return unconfirmed == nil
}

func (h *handover) startCheck(shard int, batches ledgerrpc.BatchRanges) {
	if h.worker == nil {
		h.worker = h.newWorker()
	}
	if !h.worker.IsAvailable() {
		return
	}
	var confirmed ledgerrpc.BatchRanges
	h.worker.Run(func() error {
		for count := 0; count < maxSkippedSegments && batches != nil; count++ {
			id := findSegment(h.Network, shard, batches[0].First)
			if err := h.replicateSegment(id); err != nil {
				return err
			}
			confirmed = confirmed.Add(id.listBatches())
			batches = batches.Subtract(id.listBatches())
		}
		return nil
	}, func(error) { h.confirmed[shard] = h.confirmed[shard].Add(confirmed) })
}

// replicateSegment tries every store, and returns nil if one has an intact copy.
func (h *handover) replicateSegment(id segmentID) error {
	object := h.newSegmentObject(id)
	// A replaced key cannot seal. The certificates prove such a copy, and a current node can seal it again.
	verifySealed := object.Verify
	object.Verify = func(content []byte) error {
		if err := verifySealed(content); !errors.Is(err, errUnsealed) {
			return err
		}
		return nil
	}
	var failures []error
	for _, store := range h.Stores {
		if err := object.Replicate(store); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) < len(h.Stores) {
		return nil
	}
	return fmt.Errorf("cannot release shard %d, whose voters have pruned batch %d: %w", id.shard, id.firstBatch, errors.Join(failures...))
}

func (h *handover) getError() error {
	if h.worker == nil {
		return nil
	}
	return h.worker.Err()
}
