package ledgerclient

import (
	"maps"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/backoff"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// fetchWindowBatches bounds how far above the taken batch slices are fetched. A catch-up gains that many per round trip.
	fetchWindowBatches = 16
	// pushWindowBatches bounds how far above the taken batch slices are kept.
	pushWindowBatches = 32
)

var fetchBackoff = backoff.Policy{Initial: 25 * time.Millisecond, Max: 400 * time.Millisecond}

// Batch is the requested part of a certified batch. It is immutable.
type Batch struct {
	Certificate protocol.ResultCertificate
	// Slices holds the encoded slices, indexed by shard. In a HistoryPage, a
	// shard with nothing that was requested has the empty slice.
	Slices [][]byte
	// Summary covers the whole batch. Slices holds every section that was in the
	// filter at FilterVersion and has stayed in it. A HistoryPage sets neither.
	Summary       ledgerrpc.Summary
	FilterVersion uint64
	// Books is set only for book streams.
	Books *BookChanges
}

// Number returns the batch number.
func (b *Batch) Number() uint64 { return b.Certificate.Header.Batch }

// addEntry copies entry's certificate and slices into a batch under construction.
func (b *Batch) addEntry(entry *ledgerrpc.Entry) {
	b.Certificate = entry.Certificate
	for _, slice := range entry.Slices {
		if slice.Shard < len(b.Slices) {
			b.Slices[slice.Shard] = slice.Data
		}
	}
}

// addExcerpt adds the slices that a batch under construction lacks.
func (b *Batch) addExcerpt(excerpt *ledgerrpc.Excerpt) {
	for _, slice := range excerpt.Slices {
		if slice.Shard < len(b.Slices) && b.Slices[slice.Shard] == nil {
			b.Certificate, b.Slices[slice.Shard], b.FilterVersion = excerpt.Certificate, slice.Data, min(b.FilterVersion, excerpt.FilterVersion)
			b.Summary.Add(&slice.Summary)
		}
	}
}

func (b *Batch) isComplete() bool {
	return !slices.ContainsFunc(b.Slices, func(data []byte) bool { return data == nil })
}

type pendingBatch struct {
	Batch
	// cancelFetch is set once the batch is settled and incomplete.
	cancelFetch func()
}

// PeekComplete returns the batch after TakenBatch if it is complete, and nil
// otherwise. No client may see it before TakeSettled has returned it.
func (r *Reader) PeekComplete() *Batch {
	if pending := r.pending[r.takenBatch+1]; pending != nil && pending.isComplete() {
		return &pending.Batch
	}
	return nil
}

// TakeSettled returns the batch after TakenBatch if it is settled and complete,
// and nil otherwise. It never skips a batch, however late it is called.
func (r *Reader) TakeSettled() *Batch {
	pending := r.pending[r.takenBatch+1]
	if r.takenBatch >= r.watermark.Batch() || r.PeekComplete() == nil {
		return nil
	}
	if pending.cancelFetch != nil {
		pending.cancelFetch()
	}
	r.takenBatch++
	delete(r.pending, r.takenBatch)
	r.startFetches()
	return &pending.Batch
}

func (r *Reader) handleProgress(ledger node.ID, payload []byte) error {
	progress, err := ledgerrpc.DecodeProgress(payload)
	if err != nil {
		return err
	}
	previousLayout, previousBatch := r.watermark.LayoutVersion(), r.watermark.Batch()
	advanced := r.watermark.Update(ledger, progress)
	if r.watermark.LayoutVersion() != previousLayout {
		r.updateSubscriptions()
	}
	r.announcedAt[ledger] = r.environment.Now()
	if r.settledBound == math.MaxUint64 {
		r.settledBound = r.watermark.GetUpperBound()
	}
	if !r.ready && r.watermark.IsCurrent() {
		r.ready, r.takenBatch, advanced = true, r.watermark.Batch(), true
	}
	if r.watermark.Batch() > previousBatch+2*r.network.Parameters.MaxUnsettledBatches {
		r.catchUpBatch = r.watermark.Batch()
	}
	if r.ready && advanced {
		r.startFetches()
		r.onProgress()
	}
	return nil
}

func (r *Reader) handleExcerpt(payload []byte) error {
	excerpt, err := ledgerrpc.DecodeExcerpt(payload)
	if err != nil || !r.isOwnFilterVersion(excerpt.FilterVersion) {
		return err
	}
	batch := excerpt.Certificate.Header.Batch
	if !r.ready || batch <= r.takenBatch || batch > r.takenBatch+pushWindowBatches {
		return nil
	}
	if pending := r.getPending(batch); !pending.isComplete() {
		if pending.addExcerpt(excerpt); pending.isComplete() {
			r.onProgress()
		}
	}
	return nil
}

func (r *Reader) getPending(batch uint64) *pendingBatch {
	if r.pending[batch] == nil {
		r.pending[batch] = &pendingBatch{Batch: Batch{Slices: make([][]byte, r.network.Parameters.ShardCount), FilterVersion: math.MaxUint64}}
	}
	return r.pending[batch]
}

// startFetches starts fetching each settled batch in the window that is incomplete.
func (r *Reader) startFetches() {
	for batch := r.takenBatch + 1; batch <= min(r.watermark.Batch(), r.takenBatch+fetchWindowBatches); batch++ {
		if pending := r.getPending(batch); pending.cancelFetch == nil {
			r.fetchMissing(batch, 0)
		}
	}
}

// fetchMissing asks for batch's missing slices, from other replicas at each
// attempt, until the batch is complete.
func (r *Reader) fetchMissing(batch uint64, attempt int) {
	pending := r.pending[batch]
	if pending.isComplete() {
		return
	}
	shardsByHost := map[node.ID][]int{}
	for shard, data := range pending.Slices {
		if data != nil {
			continue
		}
		index, host := r.findReplica(shard, r.getHomeIndex(shard)+attempt, batch)
		// A source pushes a slice before announcing it, so the latest one is in transit.
		isInTransit := attempt == 0 && batch == r.watermark.Batch() && slices.Contains(r.subscribedShards[host], shard)
		if index >= 0 && !isInTransit {
			shardsByHost[host] = append(shardsByHost[host], shard)
		}
	}
	for _, host := range slices.SortedFunc(maps.Keys(shardsByHost), node.ID.Compare) {
		r.sendSubscription(host, batch, shardsByHost[host])
		r.environment.Metrics().AddCounter("ledger_fetches", 1)
	}
	pending.cancelFetch = r.environment.After(fetchBackoff.ComputeMinDelay(attempt), func() { r.fetchMissing(batch, attempt+1) })
}
