package books

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// maxPageBatches bounds the range of a replayed page, and so the time for which its read delays a ledger node's next batch.
const maxPageBatches = 8

// source is the stream.Ledger of the book streams. It sets ledgerclient.Batch.Books.
type source struct {
	feed   *ledgerclient.Feed
	ledger *ledgerclient.Reader
	// onProgress follows the completion of a batch.
	onProgress func()

	filter        ledgerrpc.Filter
	filterVersion uint64
	// instruments lists those of filter, unless isListStale.
	instruments []protocol.InstrumentID
	isListStale bool

	takenBatch uint64
	// pending holds the batches after takenBatch. Those without Books await the ledger's reply, or its timeout.
	pending []*ledgerclient.Batch
}

// addBatch reads the changes of every book in the filter. A stream that settled.FilterVersion covers is among them.
func (s *source) addBatch(settled *ledgerclient.Batch) {
	batch := new(*settled)
	s.pending = append(s.pending, batch)
	if s.isListStale {
		s.instruments, s.isListStale = records.SortIDs[protocol.InstrumentID](s.filter.Instruments.ListIDs()), false
	}
	if len(s.instruments) == 0 {
		batch.Books = &ledgerclient.BookChanges{}
		s.onProgress()
		return
	}
	query := ledgerclient.LevelChangeQuery{FirstBatch: batch.Number(), LastBatch: batch.Number(), Client: ledgerrpc.GatewayClient, Instruments: s.instruments}
	s.ledger.ReadLevelChanges(query, func(page ledgerclient.LevelChangePage, err error) {
		if err == nil {
			batch.Books = &page.Batches[0]
		} else {
			// Version 0 covers no book, so each stream replays the batch, and retries there.
			batch.Books, batch.FilterVersion = &ledgerclient.BookChanges{IsExpired: true}, 0
		}
		s.onProgress()
	})
}

func (s *source) Watermark() uint64 { return s.ledger.Watermark() }

func (s *source) TakenBatch() uint64 { return s.takenBatch }

func (s *source) PeekComplete() *ledgerclient.Batch {
	if len(s.pending) == 0 || s.pending[0].Books == nil {
		return nil
	}
	return s.pending[0]
}

func (s *source) TakeSettled() *ledgerclient.Batch {
	batch := s.PeekComplete()
	if batch != nil {
		s.takenBatch, s.pending = batch.Number(), slices.Delete(s.pending, 0, 1)
	}
	return batch
}

func (s *source) UpdateFilter(update func(*ledgerrpc.Filter) bool) uint64 {
	if update(&s.filter) {
		s.filterVersion, s.isListStale = s.feed.SetBookInstruments(s.filter.Instruments), true
	}
	return s.filterVersion
}

// ReadHistory refuses the read of a cache of whole batches, whose users then read for themselves.
func (s *source) ReadHistory(query ledgerclient.HistoryQuery, done func(ledgerclient.HistoryPage, error)) {
	if query.AllInstruments {
		done(ledgerclient.HistoryPage{}, fmt.Errorf("the changes of all books are not read: %w", ledgerclient.ErrTooLarge))
		return
	}
	s.ledger.ReadHistory(query, func(page ledgerclient.HistoryPage, err error) {
		if err != nil || len(page.Batches) == 0 {
			done(page, err)
			return
		}
		s.addPageChanges(&query, page, done)
	})
}

// addPageChanges shortens page to maxPageBatches from its first batch, and reads their changes.
func (s *source) addPageChanges(history *ledgerclient.HistoryQuery, page ledgerclient.HistoryPage, done func(ledgerclient.HistoryPage, error)) {
	query := ledgerclient.LevelChangeQuery{FirstBatch: page.Batches[0].Number(), Client: history.Client, Instruments: history.Instruments}
	query.LastBatch = min(page.LastBatch, query.FirstBatch+maxPageBatches-1)
	page.LastBatch, page.Complete = query.LastBatch, page.Complete && page.LastBatch == query.LastBatch
	page.Batches = slices.DeleteFunc(page.Batches, func(batch *ledgerclient.Batch) bool { return batch.Number() > query.LastBatch })
	s.ledger.ReadLevelChanges(query, func(changes ledgerclient.LevelChangePage, err error) {
		if err != nil {
			done(ledgerclient.HistoryPage{}, err)
			return
		}
		for _, batch := range page.Batches {
			batch.Books = &changes.Batches[batch.Number()-query.FirstBatch]
		}
		page.Cost += changes.Cost
		done(page, nil)
	})
}
