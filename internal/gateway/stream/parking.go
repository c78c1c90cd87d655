package stream

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
)

// ownStreams lists, for each trader, the streams that have it in freeTraders.
type ownStreams map[protocol.TraderID][]*stream

// parking holds the live streams that need nothing until a batch has a record of their traders, or their next empty
// batch is due. No batch visits the others, so an idle trader costs no time. Their position is implicit.
type parking struct {
	owners ownStreams
	// byDueBatch has each parked stream at its dueBatch. It also has streams that have been woken since.
	byDueBatch  map[uint64][]*stream
	streamCount int
	// position is that of every parked stream, and filterVersion at least each one's.
	position, filterVersion uint64
	// wokenBatch is the last batch whose streams have been woken, and wokenFilterVersion is its FilterVersion.
	wokenBatch, wokenFilterVersion uint64
}

// tryPark takes a stream of the lane, after the delivery of a batch.
func (p *parking) tryPark(current *stream) (isParked bool) {
	// A trader has few free streams, so a record wakes few.
	hasOnlyOwnRecords := len(current.freeTraders) == current.selection.CountIDs() && !current.selection.Tickers
	isLive := !current.isReplaying && current.offset == 0 && current.position == p.position && p.wokenBatch == p.position
	if !hasOnlyOwnRecords || !isLive || current.everyBatch || current.dueBatch <= p.position+1 || current.filterVersion > p.wokenFilterVersion {
		return false
	}
	current.isParked = true
	p.streamCount++
	p.filterVersion = max(p.filterVersion, current.filterVersion)
	p.byDueBatch[current.dueBatch] = append(p.byDueBatch[current.dueBatch], current)
	return true
}

// wakeStream appends current to awake if it is parked.
func (p *parking) wakeStream(awake []*stream, current *stream) []*stream {
	if !current.isParked {
		return awake
	}
	current.isParked, current.position = false, p.position
	p.streamCount--
	return append(awake, current)
}

func (p *parking) wakeAll(awake []*stream) []*stream {
	for _, dueBatch := range slices.Sorted(maps.Keys(p.byDueBatch)) {
		for _, current := range p.byDueBatch[dueBatch] {
			awake = p.wakeStream(awake, current)
		}
	}
	clear(p.byDueBatch)
	p.filterVersion = 0
	return awake
}

// wakeForBatch appends to awake the streams that batch may concern.
func (p *parking) wakeForBatch(awake []*stream, batch *ledgerclient.Batch) []*stream {
	if p.wokenBatch == batch.Number() {
		return awake
	}
	p.wokenBatch, p.wokenFilterVersion = batch.Number(), batch.FilterVersion
	// An excerpt under an earlier filter may lack a parked stream's records.
	if batch.Number() != p.position+1 || batch.FilterVersion < p.filterVersion {
		return p.wakeAll(awake)
	}
	for _, current := range p.byDueBatch[batch.Number()] {
		if current.dueBatch == batch.Number() {
			awake = p.wakeStream(awake, current)
		}
	}
	delete(p.byDueBatch, batch.Number())
	for _, slice := range batch.Slices {
		sections := protocol.NewSliceReader(slice)
		for p.streamCount > 0 && len(p.owners) > 0 && sections.Next() {
			if sections.Kind.IsTraderHistory() {
				for _, current := range p.owners[protocol.TraderID(sections.ID)] {
					awake = p.wakeStream(awake, current)
				}
			}
		}
		if sections.Err() != nil {
			return p.wakeAll(awake) // Their encoding reports the error.
		}
	}
	return awake
}

// passBatch advances the parked streams to batch. It appends them to awake instead, unless wakeForBatch has seen batch.
func (p *parking) passBatch(awake []*stream, batch uint64) []*stream {
	if p.wokenBatch != batch {
		awake = p.wakeAll(awake)
	}
	p.position = batch
	return awake
}
