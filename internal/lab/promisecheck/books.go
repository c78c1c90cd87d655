package promisecheck

import (
	"context"
	"errors"
	"fmt"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// watchBook records each version of a streamed book as a read, until ctx ends.
func (s *session) watchBook(ctx context.Context) error {
	trader := s.traders[0].ID
	for waitForDuration(ctx, readInterval) {
		for event, err := range s.sender.WatchBooks(ctx, getWatchedInstrument(trader)) {
			// A gateway refuses the stream until an amendment to rules 3.
			if failure, _ := errors.AsType[*client.Error](err); ctx.Err() != nil || failure.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
				break
			}
			if err != nil {
				return fmt.Errorf("watch the book of trader %d: %w", trader, err)
			}
			s.books = append(s.books, readRecord{trader: trader, batch: event.Batch, reply: convertBook(event.Books[0])})
		}
	}
	return nil
}

func convertBook(book *client.Book) *kiwarav1.Depth {
	convertLevels := func(levels []client.Level) (converted []*kiwarav1.Level) {
		for _, level := range levels {
			converted = append(converted, &kiwarav1.Level{Price: level.Price, Quantity: level.Quantity})
		}
		return converted
	}
	return &kiwarav1.Depth{Batch: book.Batch, Bids: convertLevels(book.Bids), Asks: convertLevels(book.Asks)}
}
