package archive

import (
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// A store that neither answers nor fails delays a start by restartProbeTimeout, or by emptyProbeTimeout if the matcher has no batch.
	restartProbeTimeout = 2 * time.Second
	emptyProbeTimeout   = 10 * time.Second
	// maxProbedSnapshots bounds the unusable snapshots that a probe skips.
	maxProbedSnapshots = 3
)

// Probe searches the stores for a certified batch that follows the log of a starting matcher. If the ledger nodes' disks
// are empty or old too, nothing else shows that the network has run. Call its methods on the event loop.
type Probe struct {
	network *protocol.Network
	stores  []objectstore.Store
	// pendingCount is the number of stores whose search has not ended.
	pendingCount   int
	hasTimedOut    bool
	certifiedBatch uint64
}

// NewProbe returns a Probe that is incomplete until it has been started, unless stores is empty.
func NewProbe(network *protocol.Network, stores []objectstore.Store) *Probe {
	return &Probe{network: network, stores: stores, pendingCount: len(stores)}
}

// IsComplete reports whether every store has answered or failed, or the timeout has passed. It never becomes false again.
func (p *Probe) IsComplete() bool { return p.pendingCount == 0 || p.hasTimedOut }

// CertifiedBatch returns the highest batch whose verified certificate has been found, or 0. It never decreases.
func (p *Probe) CertifiedBatch() uint64 { return p.certifiedBatch }

// Start searches each store for the batches after closedBatch.
func (p *Probe) Start(environment node.Environment, closedBatch uint64) {
	if len(p.stores) == 0 {
		return
	}
	timeout := restartProbeTimeout
	if closedBatch == 0 {
		timeout = emptyProbeTimeout
	}
	environment.After(timeout, func() { p.hasTimedOut = true })
	for _, store := range p.stores {
		p.searchStore(environment.NewQueue(), store, closedBatch, 1)
	}
}

// searchStore reads the certificate that is skipCount segments beyond the one after lastBatch, and continues
// with an exponential search. It ends if the next segment has no certificate.
func (p *Probe) searchStore(queue node.Queue, store objectstore.Store, lastBatch, skipCount uint64) {
	var foundBatch uint64
	queue.Run(func() {
		reader := Reader{Network: p.network, Stores: &objectstore.Group{Stores: []objectstore.Store{store}, IsSequential: true}}
		if header, err := reader.ReadCertifiedHeader(FindSegment(p.network, lastBatch+1+skipCount*maxSegmentBatches)); err == nil {
			foundBatch = header.Batch
		} else if lastBatch == 0 && skipCount == 0 {
			foundBatch = reader.findEarlySnapshot() // Release 0.4.0 archives no certificates.
		}
	}, func() {
		switch p.certifiedBatch = max(p.certifiedBatch, foundBatch); {
		case foundBatch > 0:
			p.searchStore(queue, store, foundBatch, 2*skipCount+1)
		case skipCount > 0:
			p.searchStore(queue, store, lastBatch, skipCount/2)
		default:
			p.pendingCount--
		}
	})
}

// findEarlySnapshot returns the batch of the first snapshot with a valid certificate, or 0. A matcher without amendments cannot verify later ones.
func (r Reader) findEarlySnapshot() uint64 {
	batches, _ := r.ListSnapshots() // A store that fails shows nothing.
	for _, batch := range batches[:min(len(batches), maxProbedSnapshots)] {
		if checkSnapshotCertificate(r.Network, r.Stores.Stores[0], batch) == nil {
			return batch
		}
	}
	return 0
}
