package archive

import (
	"encoding/json"
	"path"
	"slices"
	"strconv"

	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// Reader reads each object from the first store that has an intact copy. It is safe for
// concurrent use. An error wraps fs.ErrNotExist if no store has the object.
type Reader struct {
	Network *protocol.Network
	Stores  *objectstore.Group
	// HasFixedOrder makes ReadInputs try the stores in their order, instead of starting with the one that answered last.
	HasFixedOrder bool
}

// ListSnapshots returns the increasing batches of the archived snapshots.
func (r Reader) ListSnapshots() (batches []uint64, err error) {
	names, err := r.Stores.List(snapshotDirectory)
	for _, name := range names {
		if batch, err := strconv.ParseUint(name, 10, 64); err == nil && batch > 0 {
			batches = append(batches, batch)
		}
	}
	slices.Sort(batches)
	return batches, err
}

// ReadSnapshot returns a snapshot's content, verified against its certificate, as store.Snapshots holds both.
func (r Reader) ReadSnapshot(batch uint64) (content, certificate []byte, err error) {
	type verified struct{ content, certificate []byte }
	read, err := objectstore.ReadValid(r.Stores, formatName(snapshotDirectory, batch), func(frames []byte) (read verified, err error) {
		read.certificate, err = verifySnapshot(r.Network, batch, frames, &read.content)
		return read, err
	})
	return read.content, read.certificate, err
}

// ReadClaimedAmendments returns the live amendments in the snapshot of batch without verifying it. They can name the keys that have signed it.
func (r Reader) ReadClaimedAmendments(batch uint64) ([]protocol.LiveAmendment, error) {
	return objectstore.ReadValid(r.Stores, formatName(snapshotDirectory, batch), func(frames []byte) ([]protocol.LiveAmendment, error) {
		// The first frame is the certificate.
		_, err := objectstore.ReadFrame(&frames, nil)
		var content, part []byte
		for err == nil && len(frames) > 0 {
			part, err = objectstore.ReadFrame(&frames, part)
			content = append(content, part...)
		}
		return snapshot.ReadAmendments(content), err
	})
}

// AdoptClaimedAmendments gives Network the keys that may have signed the snapshot of batch. It adopts the amendments that the
// snapshot claims, as far as readConfirmed returns a copy that the keys of the preceding ones have signed and confirmed.
// Network must be discarded unless it then verifies the snapshot, because the stores also keep amendments that a recovery has lost.
func (r Reader) AdoptClaimedAmendments(batch uint64, readConfirmed func(*protocol.LiveAmendment) (*protocol.LiveAmendment, error)) error {
	claimed, err := r.ReadClaimedAmendments(batch)
	if err != nil {
		return err
	}
	for index := len(r.Network.LiveAmendments()); index < len(claimed); index++ {
		confirmed, err := readConfirmed(&claimed[index])
		if err == nil {
			err = r.Network.Adopt(confirmed)
		}
		if storage.IsUnavailable(err) {
			return err
		} else if err != nil {
			break
		}
	}
	return nil
}

// ReadInputs returns the segment that contains batch.
func (r Reader) ReadInputs(batch uint64) (*Inputs, error) {
	batches, stores := FindSegment(r.Network, batch), r.Stores
	if r.HasFixedOrder {
		stores = &objectstore.Group{Stores: stores.Stores, IsSequential: true}
	}
	return objectstore.ReadValid(stores, formatName(inputDirectory, batches.FirstBatch), func(frames []byte) (*Inputs, error) {
		return decodeInputs(batches, frames)
	})
}

// ListMissingInputs returns the maximal ranges of the segments from firstBatch through lastBatch that no store lists.
func (r Reader) ListMissingInputs(firstBatch, lastBatch uint64) (missing []Range, err error) {
	names, err := r.Stores.List(inputDirectory)
	if err != nil {
		return nil, err
	}
	for segment := FindSegment(r.Network, firstBatch); segment.LastBatch <= lastBatch; segment = FindSegment(r.Network, segment.LastBatch+1) {
		if _, isListed := slices.BinarySearch(names, path.Base(formatName(inputDirectory, segment.FirstBatch))); !isListed {
			missing = AppendRange(missing, segment)
		}
	}
	return missing, nil
}

// ListGaps returns the intact gap records, which are not signed.
func (r Reader) ListGaps() (gaps []Gap, err error) {
	names, err := r.Stores.List(gapDirectory)
	for _, name := range names {
		gap, err := objectstore.ReadValid(r.Stores, gapDirectory+"/"+name, func(content []byte) (gap Gap, err error) {
			err = json.Unmarshal(content, &gap)
			return gap, err
		})
		if storage.IsUnavailable(err) {
			return gaps, err
		} else if err == nil {
			gaps = append(gaps, gap)
		}
	}
	return gaps, err
}
