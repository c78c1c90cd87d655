package stream

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/parallel"
)

// The nominal CPU time that the live frames of one batch may take. It also bounds their bytes,
// since a byte costs at least a nanosecond.
const (
	// maxOwnCost is for one owner's own settlements, which credit also bounds.
	maxOwnCost = 24 * time.Millisecond
	// maxOwnerExtraCost and maxExtraCost are for everything else, of one trader and of all.
	maxOwnerExtraCost = 8 * time.Millisecond
	maxExtraCost      = 96 * time.Millisecond
	// All anonymous streams have anonymousTimeShare of the batch interval, up to maxAnonymousCost. That covers
	// maxAnonymousFramesPerSecond frames of ten instruments.
	anonymousTimeShare = 0.5
	maxAnonymousCost   = 100 * time.Millisecond
	// guaranteedExtraCost is left to each owner beyond maxExtraCost.
	guaranteedExtraCost = 20 * time.Microsecond
	streamCost          = time.Microsecond
	// frameCost is for a frame's write. The first ones with a trader's records are free, and so are
	// anonymous ones, whose number is limited and whose writes have a low priority.
	frameCost = 10 * time.Microsecond
)

const deliveriesPerTask = 64

// maxIdleFramesPerSecond is the rate of a lane's empty batches above which it uses Subscribe.max_idle_ms.
const maxIdleFramesPerSecond = 2000

// lane encodes one batch at a time for a set of live streams.
type lane struct {
	environment node.Environment
	queue       node.Queue
	workerCount int
	getInterval func(batch uint64) time.Duration
	// streams holds those that are not in parked, and may hold closed ones.
	streams        []*stream
	parked         parking
	publishedBatch uint64
	// deliveries belongs to the queue while isEncoding is set.
	deliveries []delivery
	isEncoding bool
}

// delivery is one live stream's part of a batch.
type delivery struct {
	stream *stream
	// rank is session.Session.GetDeliveryRank.
	rank uint32
	// isDue makes a frame even of an empty batch.
	isDue bool
	// isTrading is that of stream, and also set by a rank.
	isTrading bool
	// cost is at first the stream's liveCost.
	cost time.Duration
	// priorityCost orders the admission.
	priorityCost time.Duration
	// isAdmitted is set if the batch fits the limits. frame is nil if the stream skips it.
	isAdmitted, needsFrame bool
	frame                  []byte
}

func newLane(environment node.Environment, workerCount int, getInterval func(batch uint64) time.Duration, owners ownStreams) lane {
	return lane{
		environment: environment, queue: environment.NewQueue(), workerCount: workerCount, getInterval: getInterval,
		parked: parking{owners: owners, byDueBatch: map[uint64][]*stream{}},
	}
}

// wakeStream lets the next review see that a parked stream has closed. Its position is not used again.
func (l *lane) wakeStream(closed *stream) { l.streams = l.parked.wakeStream(l.streams, closed) }

// prepareBatch encodes the frames of the live streams that have no delivery of batch yet. If
// there are any, it sets isEncoding until it calls done.
func (l *lane) prepareBatch(batch *ledgerclient.Batch, done func()) {
	preparedCount := len(l.deliveries)
	l.streams = l.parked.wakeForBatch(l.streams, batch)
	for _, candidate := range l.streams {
		isLive := !candidate.isClosed && !candidate.isReplaying && candidate.position+1 == batch.Number() && candidate.offset == 0
		if isLive && candidate.filterVersion <= batch.FilterVersion && candidate.preparedBatch < batch.Number() {
			candidate.preparedBatch = batch.Number()
			isDue := candidate.everyBatch || batch.Number() >= candidate.dueBatch
			l.deliveries = append(l.deliveries, delivery{stream: candidate, isDue: isDue, isTrading: candidate.isTrading, cost: candidate.liveCost})
		}
	}
	added := l.deliveries[preparedCount:]
	if l.isEncoding = len(added) > 0; !l.isEncoding {
		return
	}
	anonymousLimit := min(time.Duration(anonymousTimeShare*float64(l.getInterval(batch.Number()))), maxAnonymousCost)
	var err error
	l.queue.Run(func() { err = encodeDeliveries(batch, added, anonymousLimit, l.workerCount) }, func() {
		if err != nil {
			l.environment.Fail(err)
			return
		}
		l.isEncoding = false
		done()
	})
}

// deliverBatch sends the prepared frames.
func (l *lane) deliverBatch(batch uint64) {
	l.streams = l.parked.passBatch(l.streams, batch)
	deferredCount, interval := 0, l.getInterval(batch)
	// Each stream would have to wait for idleTime to keep the lane within maxIdleFramesPerSecond.
	idleTime := time.Duration(len(l.streams)+l.parked.streamCount) * time.Second / maxIdleFramesPerSecond
	getRecipient := func(index int) *session.Session {
		if l.deliveries[index].frame == nil {
			return nil
		}
		return l.deliveries[index].stream.session
	}
	session.VisitPrefetched(len(l.deliveries), getRecipient, func(index int) {
		current := &l.deliveries[index]
		target := current.stream
		target.isTrading, target.liveCost = current.isTrading, current.cost
		if !current.isAdmitted {
			deferredCount++
			return
		}
		target.position = batch
		if current.frame != nil && !target.isClosed {
			target.dueBatch = batch + max(progressIntervalBatches, uint64(min(target.maxIdleTime, idleTime)/interval))
			target.session.SendFrame(current.frame)
		}
	})
	l.environment.Metrics().AddCounter("deferred_stream_batches", uint64(deferredCount))
	clear(l.deliveries)
	l.publishedBatch, l.deliveries = batch, l.deliveries[:0]
}

// encodeDeliveries runs off the event loop.
func encodeDeliveries(batch *ledgerclient.Batch, deliveries []delivery, anonymousLimit time.Duration, workerCount int) error {
	view, err := records.NewView(batch)
	if err != nil {
		return err
	}
	for i := range deliveries {
		deliveries[i].rank = deliveries[i].stream.session.GetDeliveryRank(batch.Number())
		deliveries[i].isTrading = deliveries[i].isTrading || deliveries[i].rank != math.MaxUint32
	}
	admitDeliveries(records.NewMeter(view), deliveries, anonymousLimit)
	sortDeliveries(deliveries, func(sorted *delivery) uint32 { return sorted.rank })
	parts := slices.Collect(slices.Chunk(deliveries, deliveriesPerTask))
	errs := make([]error, len(parts))
	parallel.Run(len(parts), workerCount, func(i int) { errs[i] = encodeFrames(view, parts[i]) })
	return errors.Join(errs...)
}

// getPriorityCost puts a trading stream of one trader first, since it has no extra cost that could displace another owner's.
func (d *delivery) getPriorityCost() time.Duration {
	if d.isTrading && d.stream.hasSoleTrader {
		return 0
	}
	return d.cost
}

// sortForAdmission puts cheap streams first. An anonymous stream counts with the cheaper ones of its source,
// so that only the sources that use the most fall behind.
func sortForAdmission(deliveries []delivery) {
	getPriority := func(sorted *delivery) uint32 { return uint32(min(sorted.priorityCost, math.MaxUint32)) }
	for i := range deliveries {
		deliveries[i].priorityCost = deliveries[i].getPriorityCost()
	}
	sortDeliveries(deliveries, getPriority)
	sourceCosts := map[session.Source]time.Duration{}
	for i := range deliveries {
		if current := &deliveries[i]; current.stream.party.IsAnonymous {
			sourceCosts[current.stream.party.Source] += current.priorityCost
			current.priorityCost = sourceCosts[current.stream.party.Source]
		}
	}
	if len(sourceCosts) > 0 {
		sortDeliveries(deliveries, getPriority)
	}
}

// sortDeliveries is a stable sort. It sorts integers, because moving the deliveries at each step takes longer than encoding them.
func sortDeliveries(deliveries []delivery, getKey func(*delivery) uint32) {
	const indexBits = 32
	keys := make([]uint64, len(deliveries))
	for index := range deliveries {
		keys[index] = uint64(getKey(&deliveries[index]))<<indexBits | uint64(index)
	}
	if slices.IsSorted(keys) {
		return
	}
	slices.Sort(keys)
	unsorted := slices.Clone(deliveries)
	for index, key := range keys {
		deliveries[index] = unsorted[uint32(key)]
	}
}

// admitDeliveries applies the limits before any frame is built.
func admitDeliveries(meter *records.Meter, deliveries []delivery, anonymousLimit time.Duration) {
	type ownerCost struct{ own, extra time.Duration }
	sortForAdmission(deliveries)
	ownerCosts, totalExtraCost := make(map[*session.Owner]ownerCost, len(deliveries)), time.Duration(0)
	for i := range deliveries {
		current := &deliveries[i]
		owner, fixedCost := current.stream.party.Owner, streamCost+current.stream.selection.GetLookupCost()
		used, isAnonymous := ownerCosts[owner], current.stream.party.IsAnonymous
		room, writeCost := min(maxOwnerExtraCost-used.extra, max(maxExtraCost-totalExtraCost, guaranteedExtraCost-used.extra))-fixedCost, frameCost
		if isAnonymous {
			room, writeCost = anonymousLimit-used.extra-fixedCost, 0
		}
		if room < 0 {
			continue
		}
		ownCost, extraCost := meter.MeasureSelection(&current.stream.selection)
		// Pushed excerpts have no proofs, so such a stream replays each batch that has its records.
		needsProofs := current.stream.selection.Proofs && ownCost+extraCost > 0
		if current.needsFrame = current.isDue || ownCost+extraCost > 0; ownCost == 0 && extraCost > 0 {
			extraCost += writeCost
		}
		current.cost = fixedCost + extraCost
		current.isAdmitted = !needsProofs && used.own+ownCost <= maxOwnCost && extraCost <= room && (!current.needsFrame || current.stream.session.IsWritable())
		if !current.isAdmitted {
			ownCost, extraCost = 0, 0
		}
		ownerCosts[owner] = ownerCost{used.own + ownCost, used.extra + fixedCost + extraCost}
		if !isAnonymous {
			totalExtraCost += fixedCost + extraCost
		}
	}
}

var encoderPool = sync.Pool{New: func() any { return new(records.Encoder) }}

func encodeFrames(view *records.View, deliveries []delivery) error {
	encoder := encoderPool.Get().(*records.Encoder)
	defer encoderPool.Put(encoder)
	for i := range deliveries {
		current := &deliveries[i]
		if !current.isAdmitted || !current.needsFrame {
			continue
		}
		whole := current.stream.selection
		whole.Fragments = false
		// Only a session that has been sent acknowledgments of the batch has a rank.
		whole.Certificate = current.stream.needsCertificates && current.rank == math.MaxUint32
		fragment, err := encoder.EncodeFragment(view, &whole, 0)
		if err != nil {
			return err
		}
		if current.isDue || !fragment.IsEmpty {
			current.frame = session.WrapBody(current.stream.requestID, settledBatchField, fragment.Body)
		}
	}
	return nil
}
