package recovery

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// maxReplayIntervals is the lag, in snapshot intervals, above which a node
	// downloads a snapshot instead of only replaying every batch.
	maxReplayIntervals = 4
	// DownloadTimeout is the time after which another sibling is asked too. It doubles up to maxDownloadTimeout.
	DownloadTimeout    = 2 * time.Second
	maxDownloadTimeout = time.Minute
)

// Downloader collects, from any siblings, verified snapshots of one batch that hold every
// hosted shard. That batch is settled, so the node's announcements count towards the watermark
// only for batches that it stores. The replay continues meanwhile, so recovery does not
// depend on a download.
type Downloader struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Set
	onComplete  func()

	// shards and minBatch are those of the last Poll. minBatch is 0 unless the node is far behind.
	shards   []int
	minBatch uint64
	offers   map[source][]uint64
	// batch is that of received and of the outstanding request, or 0.
	batch    uint64
	received []snapshot.Certified
	// No request is sent before retryAt.
	retryAt, timeout time.Duration
	requestCount     int
	isVerifying      bool
}

type source struct {
	sibling node.ID
	shard   int
}

// NewDownloader returns a Downloader that calls onComplete when GetComplete has a result.
func NewDownloader(environment node.Environment, network *protocol.Network, peerSet *peers.Set, onComplete func()) *Downloader {
	return &Downloader{environment: environment, network: network, peers: peerSet, onComplete: onComplete, offers: map[source][]uint64{}, timeout: DownloadTimeout}
}

// Reset discards the download.
func (d *Downloader) Reset() {
	clear(d.offers)
	d.minBatch, d.batch, d.received, d.retryAt, d.timeout = 0, 0, nil, 0, DownloadTimeout
}

// GetComplete returns snapshots that hold every shard, or nil.
func (d *Downloader) GetComplete() []snapshot.Certified {
	if len(d.listMissingShards()) > 0 {
		return nil
	}
	return d.received
}

func (d *Downloader) listMissingShards() []int {
	return slices.DeleteFunc(slices.Clone(d.shards), func(shard int) bool {
		return slices.ContainsFunc(d.received, func(received snapshot.Certified) bool { return slices.Contains(received.Shards, shard) })
	})
}

// Poll asks for offers if appliedBatch is far behind. It must be called once per batch interval.
func (d *Downloader) Poll(shards []int, appliedBatch uint64) {
	interval := d.network.Parameters.SnapshotIntervalBatches
	switch d.shards = shards; {
	case d.GetComplete() != nil:
	case d.peers.SettledBatch() <= appliedBatch+maxReplayIntervals*interval:
		d.Reset()
	default:
		d.minBatch = appliedBatch + interval
		d.requestNext()
		for _, shard := range shards {
			for _, sibling := range d.peers.ListSiblings(shard) {
				d.environment.Send(sibling, ledgerrpc.SnapshotRequest{Shard: shard}.Message())
			}
		}
	}
}

// HandleOffer records a sibling's offer. Choosing a snapshot takes a look at every shard, so it waits
// for the offer of the last one, or for the next Poll.
func (d *Downloader) HandleOffer(from node.ID, offer ledgerrpc.SnapshotOffer) {
	if d.minBatch == 0 {
		return
	}
	d.offers[source{from, offer.Shard}] = offer.Batches
	if len(d.shards) > 0 && offer.Shard == d.shards[len(d.shards)-1] {
		d.requestNext()
	}
}

func (d *Downloader) listSources(shard int, batch uint64) []node.ID {
	return slices.DeleteFunc(d.peers.ListSiblings(shard), func(sibling node.ID) bool { return !slices.Contains(d.offers[source{sibling, shard}], batch) })
}

func (d *Downloader) isOffered(shards []int, batch uint64) bool {
	return !slices.ContainsFunc(shards, func(shard int) bool { return len(d.listSources(shard, batch)) == 0 })
}

// chooseBatch returns the highest useful and settled batch that is offered for every shard, or 0.
func (d *Downloader) chooseBatch() (chosen uint64) {
	for _, sibling := range d.peers.ListSiblings(d.shards[0]) {
		for _, batch := range d.offers[source{sibling, d.shards[0]}] {
			if batch > max(chosen, d.minBatch) && batch <= d.peers.SettledBatch() && d.isOffered(d.shards, batch) {
				chosen = batch
			}
		}
	}
	return chosen
}

func (d *Downloader) requestNext() {
	if d.isVerifying || d.environment.Now() < d.retryAt || len(d.listMissingShards()) == 0 {
		return
	}
	if d.retryAt != 0 {
		d.timeout = min(2*d.timeout, maxDownloadTimeout)
	}
	if d.retryAt = 0; !d.isOffered(d.listMissingShards(), d.batch) {
		d.batch, d.received = d.chooseBatch(), nil
	}
	if shard := d.listMissingShards()[0]; d.batch != 0 {
		sources := d.listSources(shard, d.batch)
		d.environment.Send(sources[d.requestCount%len(sources)], ledgerrpc.SnapshotRequest{Batch: d.batch, Shard: shard}.Message())
		d.retryAt, d.requestCount = d.environment.Now()+d.timeout, d.requestCount+1
	}
}

// HandleSnapshot verifies a snapshot off the event loop, if it has a missing shard.
func (d *Downloader) HandleSnapshot(from node.ID, certified snapshot.Certified) {
	isIncluded := func(shard int) bool { return slices.Contains(certified.Shards, shard) }
	if d.isVerifying || d.batch == 0 || certified.Certificate.Header.Batch != d.batch || !slices.ContainsFunc(d.listMissingShards(), isIncluded) {
		return
	}
	d.isVerifying = true
	var err error
	d.environment.Run(func() { err = certified.Verify(d.network) }, func() {
		switch d.isVerifying, d.retryAt = false, 0; {
		case err != nil: // The next offer leads to another source.
			d.environment.Metrics().AddCounter("ledger_wrong_states", 1)
			d.environment.Logger().Error("refused a sibling's snapshot", "sibling", from, "error", err)
		case certified.Batch() == d.batch:
			if d.received = append(d.received, certified); d.GetComplete() != nil {
				d.onComplete()
			} else {
				d.requestNext()
			}
		}
	})
}
