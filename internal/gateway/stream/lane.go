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
	"kiwara.example/kiwara/internal/protocol"
)

// The nominal CPU time that the live frames of one batch may take. It also bounds their bytes,
// since a byte costs at least a nanosecond.
const (
	// maxOwnCost is for one owner's own settlements, which credit also bounds.
	maxOwnCost = 24 * time.Millisecond
	// maxOwnerExtraCost and maxExtraCost are for everything else, of one trader and of all.
	maxOwnerExtraCost = 8 * time.Millisecond
	maxExtraCost      = 96 * time.Millisecond
	// All anonymous streams have anonymousTimeShare of the batch interval, up to maxAnonymousCost. That is about 30,000 frames
	// of ten instruments a second, whose writes take one core.
	anonymousTimeShare = 0.25
	maxAnonymousCost   = 50 * time.Millisecond
	// guaranteedExtraCost is left to each owner beyond maxExtraCost.
	guaranteedExtraCost = 20 * time.Microsecond
	streamCost          = time.Microsecond
	// frameCost is for a frame's write. The first ones with a trader's records are free.
	frameCost = 10 * time.Microsecond
	// anonymousFrameCost is only for queueing the frame, because its write has a low priority.
	anonymousFrameCost = 2 * time.Microsecond
)

const deliveriesPerTask = 64

// lane encodes one batch at a time for a set of live streams.
type lane struct {
	environment node.Environment
	queue       node.Queue
	workerCount int
	getInterval func(batch uint64) time.Duration
	// streams is in opening order, and may hold closed ones.
	streams        []*stream
	publishedBatch uint64
	// deliveries belongs to the queue while isEncoding is set.
	deliveries []delivery
	isEncoding bool
}

// delivery is one live stream's part of a batch.
type delivery struct {
	stream *stream
	// soleTrader repeats that of stream, which an idle trader's delivery then need not load.
	soleTrader int64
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

// prepareBatch encodes the frames of the live streams that have no delivery of batch yet. If
// there are any, it sets isEncoding until it calls done.
func (l *lane) prepareBatch(batch *ledgerclient.Batch, done func()) {
	preparedCount := len(l.deliveries)
	for _, candidate := range l.streams {
		isLive := !candidate.isClosed && !candidate.isReplaying && candidate.position+1 == batch.Number() && candidate.offset == 0
		if isLive && candidate.filterVersion <= batch.FilterVersion && candidate.preparedBatch < batch.Number() {
			candidate.preparedBatch = batch.Number()
			isDue := candidate.everyBatch || batch.Number() >= candidate.dueBatch
			l.deliveries = append(l.deliveries, delivery{stream: candidate, soleTrader: candidate.soleTrader, isDue: isDue, isTrading: candidate.isTrading, cost: candidate.liveCost})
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
	deferredCount := 0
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
			target.dueBatch = batch + progressIntervalBatches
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
	deliveries = skipIdleTraders(view, deliveries)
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

// skipIdleTraders admits the deliveries that certainly need no frame, and returns the others, which it moves to the front.
func skipIdleTraders(view *records.View, deliveries []delivery) []delivery {
	activeCount := 0
	for i := range deliveries {
		current := &deliveries[i]
		if current.isAdmitted = current.soleTrader >= 0 && !current.isDue && !view.HasTrader(protocol.TraderID(current.soleTrader)); !current.isAdmitted {
			deliveries[activeCount], deliveries[i] = deliveries[i], deliveries[activeCount]
			activeCount++
		}
	}
	return deliveries[:activeCount]
}

// getPriorityCost puts a trading stream of one trader first, since it has no extra cost that could displace another owner's.
func (d *delivery) getPriorityCost() time.Duration {
	if d.isTrading && d.soleTrader >= 0 {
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
		if current := &deliveries[i]; current.soleTrader < 0 && current.stream.party.IsAnonymous {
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
			room, writeCost = anonymousLimit-used.extra-fixedCost, anonymousFrameCost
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
