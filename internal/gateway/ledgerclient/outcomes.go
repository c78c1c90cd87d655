package ledgerclient

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// outcomeScan reads the parts of one trader in order, until each batch has shown a record after its outcomes.
// Outcomes are a small prefix of a busy trader's events, so most shards are not read.
type outcomeScan struct {
	reader     *Reader
	shardCount int
	// query covers the batches that every reply has scanned.
	query ledgerrpc.Query
	done  func(HistoryPage, error)
	merge func([]*ledgerrpc.Reply) HistoryPage

	replies []*ledgerrpc.Reply
	// nextPart is the index of the first part that has not been requested.
	nextPart int
	// isComplete has a key for each batch with parts, and is true once a part has a record that is not an outcome.
	isComplete map[uint64]bool
}

func (r *Reader) readOutcomes(query ledgerrpc.Query, done func(HistoryPage, error), merge func([]*ledgerrpc.Reply) HistoryPage) {
	scan := &outcomeScan{reader: r, shardCount: r.getShardCount(), query: query, done: done, merge: merge, isComplete: map[uint64]bool{}}
	scan.readNextParts()
}

// readNextParts reads part 0 at first, and then twice as many parts as in the previous call.
func (s *outcomeScan) readNextParts() {
	homeShard := protocol.ShardOf(s.query.Traders[0], s.shardCount)
	var shards []int
	for end := min(2*s.nextPart+1, s.shardCount); s.nextPart < end; s.nextPart++ {
		shards = append(shards, (homeShard+s.nextPart)%s.shardCount)
	}
	slices.Sort(shards)
	gatherReplies(s.reader.requester, s.reader.splitHistoryQuery(s.query, shards), func(page *HistoryPage, err error) {
		switch {
		case err != nil:
			s.done(HistoryPage{}, err)
		case page != nil:
			s.done(*page, nil)
		default:
			s.readNextParts()
		}
	}, s.addReplies)
}

// addReplies returns nil if a later part may hold an outcome. It may run off the event loop.
func (s *outcomeScan) addReplies(replies []*ledgerrpc.Reply) *HistoryPage {
	s.replies = append(s.replies, replies...)
	for _, reply := range replies {
		limitScan(&s.query, min(reply.ScannedCount, s.query.BatchCount()))
		for _, entry := range reply.Entries {
			for _, slice := range entry.Slices {
				s.observeSlice(entry.Batch(), slice.Data)
			}
		}
	}
	for batch, isComplete := range s.isComplete {
		if !isComplete && batch >= s.query.FirstBatch && batch <= s.query.Batch && s.nextPart < s.shardCount {
			return nil
		}
	}
	return new(s.merge(s.replies))
}

func (s *outcomeScan) observeSlice(batch uint64, slice []byte) {
	var reader protocol.RecordReader
	for sections := protocol.NewSliceReader(slice); sections.Next(); {
		if sections.Kind == protocol.SectionTraderPart && !s.isComplete[batch] {
			s.isComplete[batch] = reader.MeasureOutcomes(&sections.Section) < len(sections.Records)
		}
	}
}
