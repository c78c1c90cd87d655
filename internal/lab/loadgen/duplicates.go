package loadgen

import (
	"sync"

	"kiwara.example/kiwara/internal/protocol"
)

// duplicateOrder keeps one trader's duplicates from overtaking its earlier envelopes, which the matchers would then
// let expire. An SDK that changes its gateway resends those too. It is safe for concurrent use.
type duplicateOrder struct {
	mutex sync.Mutex
	// submittedNonce and finishedNonce are the highest nonces that were sent, and that have a final status.
	submittedNonce, finishedNonce uint64
	// deferred holds, by nonce, the duplicates that await the final status of their originals.
	deferred map[uint64]protocol.Envelope
}

// observeSubmission takes each copy that the SDK sends, and reports whether to forward a duplicate at once.
func (d *duplicateOrder) observeSubmission(envelope *protocol.Envelope, isDuplicated bool) (isDue bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	mayOvertake := envelope.ClientID != 0 && d.finishedNonce < d.submittedNonce
	d.submittedNonce = max(d.submittedNonce, envelope.Nonce)
	if isDuplicated && mayOvertake {
		if d.deferred == nil {
			d.deferred = map[uint64]protocol.Envelope{}
		}
		d.deferred[envelope.Nonce] = *envelope
	}
	return isDuplicated && !mayOvertake
}

// observeFinalStatus returns the deferred duplicate of the envelope with nonce, if there is one.
func (d *duplicateOrder) observeFinalStatus(nonce uint64) (duplicate protocol.Envelope, isDeferred bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.finishedNonce = max(d.finishedNonce, nonce)
	duplicate, isDeferred = d.deferred[nonce]
	delete(d.deferred, nonce)
	return duplicate, isDeferred
}
