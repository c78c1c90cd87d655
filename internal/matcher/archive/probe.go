package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// A store that neither answers nor fails delays a start by restartProbeTimeout, or by emptyProbeTimeout if the matcher has no batch.
	restartProbeTimeout = 2 * time.Second
	emptyProbeTimeout   = 10 * time.Second
	// maxProbedSnapshots bounds the unusable snapshots that a probe skips at each end of the list.
	maxProbedSnapshots = 3
	// maxRecentBatchAge is the age of the newest known batch up to which a start needs no store. An older one may be that of a backup.
	maxRecentBatchAge  = time.Minute
	probeRetryInterval = time.Second
)

// Probe searches the stores for a certified batch that follows the log of a starting matcher. If the ledger nodes' disks
// are empty or old too, nothing else shows that the network has run. Call its methods on the event loop.
type Probe struct {
	environment node.Environment
	network     *protocol.Network
	stores      []objectstore.Store
	// pendingCount is the number of stores whose first search has not ended.
	pendingCount int
	hasTimedOut  bool
	// needsAnswer is set until a search has ended without a failed read, or RecordBatchTime has received a recent time.
	needsAnswer    bool
	lastErr        error
	certifiedBatch uint64
	objectLocation string
}

// NewProbe returns a Probe that is incomplete until it has been started, unless stores is empty.
func NewProbe(network *protocol.Network, stores []objectstore.Store) *Probe {
	return &Probe{network: network, stores: stores, pendingCount: len(stores), needsAnswer: len(stores) > 0}
}

// IsComplete reports whether every store has answered or failed, or the timeout has passed. Unless a
// recent batch is known, one store must have answered. It never becomes false again.
func (p *Probe) IsComplete() bool { return !p.isSearching() && !p.needsAnswer }

func (p *Probe) isSearching() bool { return p.pendingCount > 0 && !p.hasTimedOut }

// RecordBatchTime takes the time of the newest result that the matcher or a ledger node has, or 0, once a correct matcher is signing.
func (p *Probe) RecordBatchTime(timeMS int64) {
	if p.needsAnswer && p.environment != nil && p.environment.WallClock().Sub(time.UnixMilli(timeMS)) <= maxRecentBatchAge {
		p.needsAnswer = false
	}
}

// DescribeWait returns why IsComplete is false.
func (p *Probe) DescribeWait() string {
	if p.isSearching() {
		return "searching the archive for later batches"
	}
	return fmt.Sprintf("waiting for one of the archive's stores, because too few running matchers confirm a batch of the last %v, and the disks may be empty or old: %v",
		maxRecentBatchAge, cmp.Or(p.lastErr, fmt.Errorf("no answer from %v", p.stores)))
}

// CertifiedBatch returns the highest batch whose verified certificate has been found, or 0. It never decreases.
func (p *Probe) CertifiedBatch() uint64 { return p.certifiedBatch }

// DescribeObject returns the name and the store of the object that certifies CertifiedBatch.
func (p *Probe) DescribeObject() string { return p.objectLocation }

// Start searches each store for the batches after closedBatch.
func (p *Probe) Start(environment node.Environment, closedBatch uint64) {
	if len(p.stores) == 0 {
		return
	}
	p.environment = environment
	timeout := restartProbeTimeout
	if closedBatch == 0 {
		timeout = emptyProbeTimeout
	}
	environment.After(timeout, func() { p.hasTimedOut = true })
	for _, store := range p.stores {
		p.searchStore(&probedStore{Store: store, queue: environment.NewQueue()}, closedBatch, 1)
	}
}

// probedStore records a failed read, which a search would otherwise take for a missing object.
type probedStore struct {
	objectstore.Store
	queue node.Queue
	// readErr is the first failure in the current step of the search.
	readErr    error
	isRetrying bool
}

func (s *probedStore) recordError(err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		s.readErr = cmp.Or(s.readErr, err)
	}
	return err
}

func (s *probedStore) Get(name string) ([]byte, error) {
	content, err := s.Store.Get(name)
	return content, s.recordError(err)
}

func (s *probedStore) GetRange(name string, offset, length int64) ([]byte, error) {
	content, err := s.Store.GetRange(name, offset, length)
	return content, s.recordError(err)
}

func (s *probedStore) List(directory string) ([]string, error) {
	names, err := s.Store.List(directory)
	return names, s.recordError(err)
}

// searchStore reads the certificate that is skipCount segments beyond the one after lastBatch, and continues
// with an exponential search. It ends if the next segment has no certificate, and findBatchAfterGap finds nothing.
func (p *Probe) searchStore(store *probedStore, lastBatch, skipCount uint64) {
	var foundBatch uint64
	var objectName string
	store.queue.Run(func() {
		store.readErr = nil
		if segment := FindSegment(p.network, lastBatch+1+skipCount*maxSegmentBatches); p.hasCertificate(store, segment) {
			foundBatch, objectName = segment.LastBatch, formatCertificateName(segment)
		} else if skipCount == 0 {
			foundBatch, objectName = p.findBatchAfterGap(store, lastBatch)
		}
	}, func() {
		if foundBatch > p.certifiedBatch {
			p.certifiedBatch, p.objectLocation = foundBatch, fmt.Sprintf("%s in %s", objectName, store)
		}
		switch {
		case foundBatch > 0:
			p.searchStore(store, foundBatch, 2*skipCount+1)
		case skipCount > 0:
			p.searchStore(store, lastBatch, skipCount/2)
		default:
			p.finishSearch(store, lastBatch)
		}
	})
}

// finishSearch repeats a failed search from lastBatch while the start needs an answer.
func (p *Probe) finishSearch(store *probedStore, lastBatch uint64) {
	if !store.isRetrying {
		p.pendingCount--
	}
	if store.readErr == nil {
		p.needsAnswer = false
	} else if p.needsAnswer {
		store.isRetrying, p.lastErr = true, fmt.Errorf("%s: %w", store, store.readErr)
		p.environment.After(probeRetryInterval, func() { p.searchStore(store, lastBatch, 0) })
	}
}

func (p *Probe) hasCertificate(store objectstore.Store, segment Range) bool {
	content, err := store.Get(formatCertificateName(segment))
	if err == nil {
		_, err = verifyCertificate(p.network, segment.LastBatch, content)
	}
	return isSignedByHonestMatcher(err)
}

// isSignedByHonestMatcher takes the error of a certificate's verification. An old or empty disk lacks the later replacements of keys.
func isSignedByHonestMatcher(verifyErr error) bool {
	return verifyErr == nil || errors.Is(verifyErr, protocol.ErrPartlyVerified)
}

// findBatchAfterGap returns a certified batch after lastBatch and the name of its object, or 0. Inputs are archived from a snapshot on,
// which may follow lastBatch, and those of release 0.4.0 have no certificates.
func (p *Probe) findBatchAfterGap(store objectstore.Store, lastBatch uint64) (uint64, string) {
	batches, _ := Reader{Network: p.network, Stores: &objectstore.Group{Stores: []objectstore.Store{store}, IsSequential: true}}.ListSnapshots()
	batches = slices.DeleteFunc(batches, func(batch uint64) bool { return batch <= lastBatch })
	// The newest snapshots end the search soonest, and the oldest have the fewest signatures by unknown keys.
	if len(batches) > 2*maxProbedSnapshots {
		batches = slices.Delete(batches, maxProbedSnapshots, len(batches)-maxProbedSnapshots)
	}
	for _, batch := range slices.Backward(batches) {
		if checkSnapshotCertificate(p.network, store, batch) == nil {
			return batch, formatName(snapshotDirectory, batch)
		}
	}
	for segment := FindSegment(p.network, lastBatch+1); ; {
		if _, err := store.GetRange(formatName(inputDirectory, segment.FirstBatch), 0, 1); err != nil {
			return 0, ""
		}
		if segment = FindSegment(p.network, segment.LastBatch+1); p.hasCertificate(store, segment) {
			return segment.LastBatch, formatCertificateName(segment)
		}
	}
}
