package clientcore

import (
	"fmt"
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// stream is one subscription. It delivers a batch only once a certificate shows that the batch exists,
// since a false number would make every later gateway skip the true batches up to it.
type stream struct {
	id uint64
	// request.AfterBatch follows the last delivered batch, so that request resumes the stream.
	request *kiwarav1.Subscribe
	// deliver returns an error if the gateway must be left. Unless isDelivered, the next gateway repeats the batch.
	deliver func(*kiwarav1.SettledBatch) (isDelivered bool, err error)
	end     func(error)
	// onOpen is set for the settlement stream only.
	onOpen func()
	// isPaused is set while Core.SetBacklogged keeps the stream closed, and wasPaused from then until the primary changes.
	isPaused, wasPaused bool
	// refusalCount counts the OVERLOADED answers since the last batch.
	refusalCount int

	// minBatch is what the client had seen settle when it opened the stream without a cursor. Only later batches are delivered.
	minBatch uint64

	// The current gateway has sent the batches after openedBatch, up to receivedBatch.
	openedBatch, receivedBatch uint64
	// partial holds the fragments of an incomplete batch.
	partial *kiwarav1.SettledBatch
	// uncertified holds the received batches that await a certificate, oldest first.
	uncertified []receivedBatch
}

type receivedBatch struct {
	*kiwarav1.SettledBatch
	receivedAt time.Time
}

// restart discards what the previous gateway has sent and the stream has not delivered.
func (s *stream) restart() {
	s.isPaused = false
	s.request.Fragments = true
	s.request.Certificates = true
	s.openedBatch = s.request.GetAfterBatch()
	s.receivedBatch = s.openedBatch
	s.partial = nil
	s.uncertified = nil
}

func (s *stream) handleSubscribed(afterBatch uint64, view *chainView) {
	if s.request.AfterBatch == nil {
		s.openedBatch = afterBatch
		s.receivedBatch = afterBatch
		s.request.AfterBatch = new(max(min(afterBatch, view.certifiedBatch), s.minBatch))
		view.advanceSettled(s.request.GetAfterBatch())
	}
	if s.onOpen != nil && !s.wasPaused {
		s.onOpen()
	}
}

func (s *stream) handleFragment(fragment *kiwarav1.SettledBatch, view *chainView, now time.Time) error {
	if fragment.Batch <= s.receivedBatch {
		return fmt.Errorf("gateway sent batch %d after batch %d", fragment.Batch, s.receivedBatch)
	}
	batch, err := JoinFragment(s.partial, fragment)
	if err != nil || batch.HasMore {
		s.partial = batch
		return err
	}
	s.partial = nil
	if err := s.verifyBatch(batch, view); err != nil {
		return fmt.Errorf("verify the settlement of batch %d: %w", batch.Batch, err)
	}
	if err := view.checkSettledClaim(batch.Batch, now); err != nil {
		return err
	}
	s.receivedBatch = batch.Batch
	if batch.Batch > s.minBatch {
		s.uncertified = append(s.uncertified, receivedBatch{batch, now})
	}
	return nil
}

func (s *stream) verifyBatch(batch *kiwarav1.SettledBatch, view *chainView) error {
	if !s.request.Proofs {
		return view.observeResultCertificate(batch)
	}
	if _, err := VerifySettlement(view.network, batch); err != nil {
		return err
	}
	view.advanceCertified(batch.Batch)
	view.observeCertifiedTime(batch.Batch, batch.TimeMs)
	return nil
}

// takeCertifiedBatch returns the oldest undelivered batch, or nil unless it is certified.
func (s *stream) takeCertifiedBatch(view *chainView) *kiwarav1.SettledBatch {
	if len(s.uncertified) == 0 || s.uncertified[0].Batch > view.certifiedBatch {
		return nil
	}
	batch := s.uncertified[0].SettledBatch
	s.uncertified[0] = receivedBatch{}
	if len(s.uncertified) == 1 {
		s.uncertified = s.uncertified[:0]
	} else {
		s.uncertified = s.uncertified[1:]
	}
	return batch
}
