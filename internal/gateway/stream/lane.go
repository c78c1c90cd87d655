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

const (
	// A stream gets up to maxCatchUpBatches earlier batches with the new ones, from the window.
	maxCatchUpBatches = 3
	// The anonymous limit grows with the number of new batches that are sent together, up to maxLimitBatches.
	maxLimitBatches = 4
	// A stream whose batch costs over maxLightCost and exceeds a limit replays at once, since it may never fit.
	maxLightCost = 50 * time.Microsecond
	// The market lane keeps marketWindowBatches from minWindowStreams streams on. For fewer, replays suffice.
	minWindowStreams    = 64
	marketWindowBatches = 32
	// maxWindowBatches bounds what a lane keeps for a large trader's stream.
	maxWindowBatches = 256
)

// maxIdleFramesPerSecond is the rate of a lane's empty batches above which it uses Subscribe.max_idle_ms.
const maxIdleFramesPerSecond = 2000

// lane encodes one batch at a time for a set of live streams, or all that have waited.
type lane struct {
	environment  node.Environment
	queue        node.Queue
	workerCount  int
	isMarketLane bool
	// isStalled is set while no batch is published, so that no stream waits for one.
	isStalled bool
	// isMonitored is set while the timer of Publisher.monitorStall runs.
	isMonitored bool
	getInterval func(batch uint64) time.Duration
	// streams holds those that are not in parked, and may hold closed ones.
	streams        []*stream
	parked         parking
	window         window
	publishedBatch uint64
	// deliveries belongs to the queue while isEncoding is set.
	deliveries []delivery
	isEncoding bool
}

// delivery is one live stream's part of some consecutive batches.
type delivery struct {
	stream  *stream
	batches []windowBatch
	// rank is session.Session.GetDeliveryRank.
	rank uint32
	// dueBatch is at first that of stream. framedBatch is the last batch in frame.
	dueBatch, framedBatch uint64
	// isTrading is that of stream, and also set by a rank.
	isTrading bool
	// cost is per batch, and at first the stream's liveCost.
	cost time.Duration
	// priorityCost orders the admission.
	priorityCost time.Duration
	// isAdmitted is set if the batch fits the limits. frame is nil if the stream skips it.
	isAdmitted, needsFrame bool
	frame                  []byte
	// needsReplay is that of stream.
	needsReplay bool
}

// isDue reports whether even an empty batch needs a message.
func (d *delivery) isDue(batch uint64) bool { return d.stream.everyBatch || batch >= d.dueBatch }

func (d *delivery) getLastBatch() uint64 { return d.batches[len(d.batches)-1].Number() }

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
	l.window.addBatch(batch)
	newCount := int(min(batch.Number()-l.publishedBatch, uint64(len(l.window.batches))))
	for _, candidate := range l.streams {
		if candidate.isClosed || candidate.isReplaying || candidate.preparedBatch >= batch.Number() {
			continue
		}
		if missing := l.window.listMissing(candidate); len(missing) > 0 {
			candidate.preparedBatch = batch.Number()
			l.deliveries = append(l.deliveries, delivery{
				stream: candidate, batches: missing[:min(len(missing), newCount+maxCatchUpBatches)],
				dueBatch: candidate.dueBatch, isTrading: candidate.isTrading, cost: candidate.liveCost, needsReplay: candidate.liveCost > maxLightCost,
			})
		}
	}
	added := l.deliveries[preparedCount:]
	if l.isEncoding = len(added) > 0; !l.isEncoding {
		return
	}
	anonymousLimit := min(time.Duration(anonymousTimeShare*float64(l.getInterval(batch.Number()))), maxAnonymousCost)
	anonymousLimit *= time.Duration(min(newCount, maxLimitBatches))
	var err error
	l.queue.Run(func() { err = encodeDeliveries(added, anonymousLimit, l.workerCount) }, func() {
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
		if target.isReplaying || target.position+1 != current.batches[0].Number() {
			return // It has started a replay during a stall.
		}
		target.isTrading, target.liveCost, target.needsReplay = current.isTrading, current.cost, current.needsReplay
		if !current.isAdmitted {
			deferredCount++
			return
		}
		target.position = current.getLastBatch()
		if current.frame != nil && !target.isClosed {
			target.dueBatch = current.framedBatch + max(progressIntervalBatches, uint64(min(target.maxIdleTime, idleTime)/interval))
			target.session.SendFrame(current.frame)
		}
	})
	l.environment.Metrics().AddCounter("deferred_stream_batches", uint64(deferredCount))
	clear(l.deliveries)
	l.publishedBatch, l.deliveries, l.isStalled = batch, l.deliveries[:0], false
	l.window.keepLast(l.countNeededBatches())
}

// countNeededBatches returns the number of published batches that the window should keep.
func (l *lane) countNeededBatches() (count int) {
	if l.isMarketLane && len(l.streams) >= minWindowStreams {
		count = marketWindowBatches
	}
	for _, current := range l.streams {
		if lag := l.publishedBatch - min(current.position, l.publishedBatch); lag <= maxWindowBatches && current.outgrowsReplay() {
			count = max(count, int(lag))
		}
	}
	return count
}

// outgrowsReplay reports whether s has its trader's own settlements, and so many that its budget may replay them no faster than they arise.
func (s *stream) outgrowsReplay() bool {
	return len(s.freeTraders) > 0 && !s.selection.Proofs && !s.sharesPages() && !s.needsReplay
}

// canCatchUp reports whether current should wait for the next batch, which brings it the one that it lacks.
func (l *lane) canCatchUp(current *stream) bool {
	return (l.isMarketLane && !current.needsReplay || current.outgrowsReplay()) && !l.isStalled && len(l.window.listMissing(current)) > 0
}

// encodeDeliveries runs off the event loop.
func encodeDeliveries(deliveries []delivery, anonymousLimit time.Duration, workerCount int) error {
	for i := range deliveries {
		deliveries[i].rank = deliveries[i].stream.session.GetDeliveryRank(deliveries[i].getLastBatch())
		deliveries[i].isTrading = deliveries[i].isTrading || deliveries[i].rank != math.MaxUint32
	}
	if err := admitDeliveries(deliveries, anonymousLimit); err != nil {
		return err
	}
	sortDeliveries(deliveries, func(sorted *delivery) uint32 { return sorted.rank })
	parts := slices.Collect(slices.Chunk(deliveries, deliveriesPerTask))
	errs := make([]error, len(parts))
	parallel.Run(len(parts), workerCount, func(i int) { errs[i] = encodeFrames(parts[i]) })
	return errors.Join(errs...)
}

// getPriorityCost puts a trading stream of one trader first, since it has no extra cost that could displace another owner's.
func (d *delivery) getPriorityCost() time.Duration {
	if d.isTrading && d.stream.hasSoleTrader {
		return 0
	}
	return d.cost * time.Duration(len(d.batches))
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

// meters holds the Meter of each batch that a delivery has.
type meters map[*ledgerclient.Batch]*records.Meter

// measureDelivery sums records.Meter.MeasureSelection over the batches of measured. It removes those after the first that exceed ownRoom.
func (m meters) measureDelivery(measured *delivery, ownRoom time.Duration) (ownCost, extraCost time.Duration, err error) {
	for index, batch := range measured.batches {
		meter := m[batch.Batch]
		if meter == nil {
			view, err := batch.getView()
			if err != nil {
				return 0, 0, err
			}
			meter = records.NewMeter(view)
			m[batch.Batch] = meter
		}
		own, extra := meter.MeasureSelection(&measured.stream.selection)
		if index > 0 && ownCost+own > ownRoom {
			measured.batches = measured.batches[:index]
			break
		}
		ownCost, extraCost = ownCost+own, extraCost+extra
	}
	return ownCost, extraCost, nil
}

// admitDeliveries applies the limits before any frame is built.
func admitDeliveries(deliveries []delivery, anonymousLimit time.Duration) error {
	type ownerCost struct{ own, extra time.Duration }
	sortForAdmission(deliveries)
	batchMeters := meters{}
	ownerCosts, totalExtraCost := make(map[*session.Owner]ownerCost, len(deliveries)), time.Duration(0)
	for i := range deliveries {
		current := &deliveries[i]
		batchCount := time.Duration(len(current.batches))
		owner, fixedCost := current.stream.party.Owner, batchCount*(streamCost+current.stream.selection.GetLookupCost())
		used, isAnonymous := ownerCosts[owner], current.stream.party.IsAnonymous
		room, writeCost := min(maxOwnerExtraCost-used.extra, max(maxExtraCost-totalExtraCost, guaranteedExtraCost-used.extra))-fixedCost, frameCost
		if isAnonymous {
			room, writeCost = anonymousLimit-used.extra-fixedCost, 0
		}
		if room < 0 {
			continue
		}
		ownCost, extraCost, err := batchMeters.measureDelivery(current, maxOwnCost-used.own)
		if err != nil {
			return err
		}
		// Pushed excerpts have no proofs, so such a stream replays each batch that has its records.
		needsProofs := current.stream.selection.Proofs && ownCost+extraCost > 0
		if current.needsFrame = current.isDue(current.getLastBatch()) || ownCost+extraCost > 0; ownCost == 0 && extraCost > 0 {
			extraCost += writeCost
		}
		current.cost = (fixedCost + extraCost) / batchCount
		isOwnAllowed := !needsProofs && used.own+ownCost <= maxOwnCost
		current.needsReplay = !isOwnAllowed || extraCost > room && current.cost > maxLightCost
		current.isAdmitted = isOwnAllowed && extraCost <= room && (!current.needsFrame || current.stream.session.IsWritable())
		if !current.isAdmitted {
			ownCost, extraCost = 0, 0
		}
		ownerCosts[owner] = ownerCost{used.own + ownCost, used.extra + fixedCost + extraCost}
		if !isAnonymous {
			totalExtraCost += fixedCost + extraCost
		}
	}
	return nil
}

var encoderPool = sync.Pool{New: func() any { return new(records.Encoder) }}

func encodeFrames(deliveries []delivery) error {
	encoder := encoderPool.Get().(*records.Encoder)
	defer encoderPool.Put(encoder)
	for i := range deliveries {
		if current := &deliveries[i]; current.isAdmitted && current.needsFrame {
			if err := current.encodeFrame(encoder); err != nil {
				return err
			}
		}
	}
	return nil
}

// encodeFrame concatenates the messages of d's batches, so that they cost one write.
func (d *delivery) encodeFrame(encoder *records.Encoder) error {
	whole := d.stream.selection
	whole.Fragments = false
	// Only a session that has been sent acknowledgments of the last batch has a rank. They show that the earlier ones exist too.
	whole.Certificate = d.stream.needsCertificates && d.rank == math.MaxUint32
	for _, batch := range d.batches {
		view, _ := batch.getView() // The admission has seen any error.
		fragment, err := encoder.EncodeFragment(view, &whole, 0)
		if err != nil {
			return err
		}
		if fragment.IsEmpty && !d.isDue(batch.Number()) {
			continue
		}
		message := session.WrapBody(d.stream.requestID, settledBatchField, fragment.Body)
		if d.frame != nil {
			message = append(d.frame, message...)
		}
		d.frame, d.framedBatch, d.dueBatch = message, batch.Number(), batch.Number()+progressIntervalBatches
	}
	return nil
}
