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

// Feed hands out the settled batches in order, and fetches the slices that no subscription has delivered.
type Feed struct {
	environment node.Environment
	network     *protocol.Network
	replicas    *Replicas
	subscriber  *subscriber
	onProgress  func()

	// takenBatch is at most the watermark.
	takenBatch uint64
	// catchUpBatch is the watermark after its last jump, which shows that the gateway was cut off.
	catchUpBatch uint64
	// pending holds the batches above takenBatch of which some slice has arrived or has been fetched.
	pending map[uint64]*pendingBatch
}

// TakenBatch returns the last batch that TakeSettled returned or, before that,
// the watermark at which the Replicas became ready.
func (f *Feed) TakenBatch() uint64 { return f.takenBatch }

// IsCatchingUp reports whether TakeSettled has yet to return batches that settled while the gateway was cut off.
func (f *Feed) IsCatchingUp() bool { return f.takenBatch < f.catchUpBatch }

// UpdateFilter calls update, which reports whether it changed the filter, and
// returns the resulting version. See Batch.FilterVersion.
func (f *Feed) UpdateFilter(update func(*ledgerrpc.Filter) bool) uint64 {
	return f.subscriber.updateFilter(update)
}

// SetBookInstruments replaces a second set of instruments, which UpdateFilter leaves alone, and returns the resulting version.
func (f *Feed) SetBookInstruments(instruments ledgerrpc.IDSet) uint64 {
	return f.subscriber.setBookInstruments(instruments)
}

// PeekComplete returns the batch after TakenBatch if it is complete, and nil
// otherwise. No client may see it before TakeSettled has returned it.
func (f *Feed) PeekComplete() *Batch {
	if pending := f.pending[f.takenBatch+1]; pending != nil && pending.isComplete() {
		return &pending.Batch
	}
	return nil
}

// TakeSettled returns the batch after TakenBatch if it is settled and complete,
// and nil otherwise. It never skips a batch, however late it is called.
func (f *Feed) TakeSettled() *Batch {
	pending := f.pending[f.takenBatch+1]
	if f.takenBatch >= f.replicas.watermark.Batch() || f.PeekComplete() == nil {
		return nil
	}
	if pending.cancelFetch != nil {
		pending.cancelFetch()
	}
	f.takenBatch++
	delete(f.pending, f.takenBatch)
	f.startFetches()
	return &pending.Batch
}

// followWatermark follows each announcement. previousBatch and wasReady describe the Replicas before it.
func (f *Feed) followWatermark(previousBatch uint64, wasReady, hasAdvanced bool) {
	watermark, isFirst := f.replicas.watermark.Batch(), f.replicas.isReady && !wasReady
	if isFirst {
		f.takenBatch = watermark
	}
	if watermark > previousBatch+2*f.network.Parameters.MaxUnsettledBatches {
		f.catchUpBatch = watermark
	}
	if isFirst || f.replicas.isReady && hasAdvanced {
		f.startFetches()
		f.onProgress()
	}
}

func (f *Feed) handleExcerpt(payload []byte) error {
	excerpt, err := ledgerrpc.DecodeExcerpt(payload)
	if err != nil || !f.subscriber.isOwnFilterVersion(excerpt.FilterVersion) {
		return err
	}
	batch := excerpt.Certificate.Header.Batch
	if !f.replicas.isReady || batch <= f.takenBatch || batch > f.takenBatch+pushWindowBatches {
		return nil
	}
	if pending := f.getPending(batch); !pending.isComplete() {
		if pending.addExcerpt(excerpt); pending.isComplete() {
			f.onProgress()
		}
	}
	return nil
}

func (f *Feed) getPending(batch uint64) *pendingBatch {
	if f.pending[batch] == nil {
		f.pending[batch] = &pendingBatch{Batch: Batch{Slices: make([][]byte, f.network.Parameters.ShardCount), FilterVersion: math.MaxUint64}}
	}
	return f.pending[batch]
}

// startFetches starts fetching each settled batch in the window that is incomplete.
func (f *Feed) startFetches() {
	for batch := f.takenBatch + 1; batch <= min(f.replicas.watermark.Batch(), f.takenBatch+fetchWindowBatches); batch++ {
		if pending := f.getPending(batch); pending.cancelFetch == nil {
			f.fetchMissing(batch, 0)
		}
	}
}

// fetchMissing asks for batch's missing slices, from other replicas at each
// attempt, until the batch is complete.
func (f *Feed) fetchMissing(batch uint64, attempt int) {
	pending := f.pending[batch]
	if pending.isComplete() {
		return
	}
	shardsByHost := map[node.ID][]int{}
	for shard, data := range pending.Slices {
		if data != nil {
			continue
		}
		index, host := f.replicas.findReplica(shard, f.replicas.getHomeIndex(shard)+attempt, batch)
		// A source pushes a slice before announcing it, so the latest one is in transit.
		isInTransit := attempt == 0 && batch == f.replicas.watermark.Batch() && slices.Contains(f.subscriber.subscribedShards[host], shard)
		if index >= 0 && !isInTransit {
			shardsByHost[host] = append(shardsByHost[host], shard)
		}
	}
	for _, host := range slices.SortedFunc(maps.Keys(shardsByHost), node.ID.Compare) {
		f.subscriber.sendSubscription(host, batch, shardsByHost[host])
		f.environment.Metrics().AddCounter("ledger_fetches", 1)
	}
	pending.cancelFetch = f.environment.After(fetchBackoff.ComputeMinDelay(attempt), func() { f.fetchMissing(batch, attempt+1) })
}
