// Package session holds what every part of a gateway needs to know about a client
// connection: who has authenticated on it, whose budgets it uses, and how to reach it.
// Everything in it is safe for concurrent use.
package session

import (
	"container/list"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/tokenbucket"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// An Owner's share of one session loop, and the nominal time that it can save or owe.
const (
	inputTimeShare   = 1.0 / 8
	inputTimeBurst   = 12 * time.Millisecond
	maxInputTimeDebt = 10 * time.Second
)

// Connection is the gateway's end of a reliable, ordered link to one client. Its
// methods are safe for concurrent use, never block and never call the Session.
type Connection interface {
	// Send queues an encoded ServerFrame, which nobody modifies afterwards. If the
	// client does not read, the Connection ends the link rather than drop a frame.
	Send(frame []byte)
	// Flush exempts the queued frames from the limit on the rate of writes. It calls done, on any
	// goroutine, once they are written, the client has stopped reading or the link has ended.
	Flush(done func())
	// PollInput is like Flush, but waits until the session's loop has been given the input that has arrived.
	PollInput(done func())
	// IsWritable reports whether the limits on unread output allow building another
	// batch or reply for this client.
	IsWritable() bool
	// Close ends the link after the queued frames.
	Close()
}

// Owner is the unit that budgets apply to: the sessions that first authenticated as
// one trader, or all sessions that have not authenticated.
type Owner struct {
	// inputTime limits the session loops' time for a trader's requests.
	inputTime tokenbucket.Bucket
	// UnreadBytes is kept by the Connections.
	UnreadBytes atomic.Int64
	// ForegroundCount, which they also keep, counts those that are served before the others.
	ForegroundCount atomic.Int32
}

func newOwner() *Owner { return &Owner{inputTime: newInputTime()} }

func newInputTime() tokenbucket.Bucket {
	return tokenbucket.NewTimeShare(inputTimeShare, inputTimeBurst, maxInputTimeDebt)
}

// Trader is what the sessions of one trader share. Each kind of key has its own, with its own credit and budgets.
type Trader struct {
	ID         protocol.TraderID
	Credit     flow.Account
	IsReadOnly bool
	owner      *Owner
	// slotCount and quotaReadAt belong to CountSlots.
	slotCount, quotaReadAt atomic.Int64
}

// NewTrader returns a Trader that has used nothing.
func NewTrader(id protocol.TraderID) *Trader {
	return &Trader{ID: id, owner: newOwner()}
}

// Session is one client connection.
type Session struct {
	// Challenge is immutable.
	Challenge protocol.Challenge
	// ConvertsToJSON makes each reply cost more. It is set before the first request.
	ConvertsToJSON bool
	// Source is set before the first frame.
	Source Source

	registry        *Registry
	connection      Connection
	connectionRange memory.Range
	// firstTrader is nil while the session is anonymous.
	firstTrader atomic.Pointer[Trader]
	// uncheckedTrader is the argument of the last RecordUncheckedCredential, or nil.
	uncheckedTrader atomic.Pointer[protocol.TraderID]
	// forcedClose is nil before RecordForcedClose.
	forcedClose atomic.Pointer[forcedClose]
	// owner repeats that of firstTrader, which saves a cache miss.
	owner atomic.Pointer[Owner]
	// deliveryRank has the low half of a batch number above that batch's rank.
	deliveryRank atomic.Uint64
	// sentBytes counts the frames of SendFrame since ResetSentBytes.
	sentBytes atomic.Int64
	// isActive is set by a frame in either direction, and cleared by Registry.CloseIdleSessions.
	isActive atomic.Bool
	// isClosed and isStandby are set under mutex.
	isClosed, isStandby           atomic.Bool
	needsImmediateAcknowledgments atomic.Bool

	// mutex guards the remaining fields, and orders Send before Close.
	mutex   sync.Mutex
	traders traderList
	// restrictedKeys is nil unless RestrictReads has had a key that does not read all accounts.
	restrictedKeys map[protocol.TraderID]*protocol.TraderKey
	element        *list.Element
	// deferred precedes the next frame.
	deferred deferredMessage
}

// GetOwner returns the Owner that s is charged to. It changes at the first AddTrader.
func (s *Session) GetOwner() *Owner { return s.owner.Load() }

// SetDeliveryRank sets the position of s in the order in which the sessions are sent batch.
func (s *Session) SetDeliveryRank(batch uint64, rank uint32) {
	s.deliveryRank.Store(batch<<32 | uint64(rank))
}

// GetDeliveryRank returns the highest rank unless the last SetDeliveryRank was for batch.
func (s *Session) GetDeliveryRank(batch uint64) uint32 {
	if packed := s.deliveryRank.Load(); uint32(packed>>32) == uint32(batch) {
		return uint32(packed)
	}
	return math.MaxUint32
}

// GetFirstTrader returns the trader that authenticated first, or nil.
func (s *Session) GetFirstTrader() *Trader { return s.firstTrader.Load() }

// AddTrader lets s act as trader.
func (s *Session) AddTrader(trader *Trader) *kiwarav1.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.IsClosed():
		return nil
	case len(s.traders) >= kiwarav1.MaxConnectionTraders:
		return NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the connection already has %d traders", len(s.traders))
	case s.traders == nil:
		s.element = s.registry.moveSession(s.element, true)
		s.isStandby.Store(true)
		s.owner.Store(trader.owner)
		s.firstTrader.Store(trader)
	}
	s.traders.putTrader(trader)
	return nil
}

// SetStandby says whether an authenticated session is unused, as it is at first. A full gateway closes those.
func (s *Session) SetStandby(isStandby bool) {
	if s.isStandby.Load() == isStandby {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.traders != nil {
		s.isStandby.Store(isStandby)
		s.element = s.registry.moveSession(s.element, isStandby)
	}
}

// IsStandby reports whether s has authenticated and is unused.
func (s *Session) IsStandby() bool { return s.isStandby.Load() }

// FindTrader returns the trader id if it has authenticated on s, and nil otherwise.
func (s *Session) FindTrader(id protocol.TraderID) *Trader {
	if first := s.firstTrader.Load(); first == nil || first.ID == id {
		return first
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.traders.findTrader(id)
}

// RecordUncheckedCredential is called when the credential of trader fails for a transient reason.
func (s *Session) RecordUncheckedCredential(trader protocol.TraderID) {
	s.uncheckedTrader.Store(&trader)
}

// CheckCredentials returns an error until the trader of the last RecordUncheckedCredential has authenticated on s.
func (s *Session) CheckCredentials() *kiwarav1.Error {
	if trader := s.uncheckedTrader.Load(); trader != nil && s.FindTrader(*trader) == nil {
		return NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the credential of trader %d could not be checked; authenticate again and resend", *trader)
	}
	return nil
}

// SendMessage sends message as an answer to requestID.
func (s *Session) SendMessage(requestID uint64, message *kiwarav1.ServerMessage) {
	s.SendFrame(EncodeFrame(requestID, message))
}

// SendError ends the request or stream requestID with failure.
func (s *Session) SendError(requestID uint64, failure *kiwarav1.Error) {
	s.SendFrame(EncodeError(requestID, failure))
}

// SendFrame sends an encoded ServerFrame, unless s is closed.
func (s *Session) SendFrame(frame []byte) {
	s.MarkActive()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sentBytes.Add(int64(len(frame)))
	s.sendAfterDeferred(frame)
}

// GetSentBytes returns the bytes that SendFrame has queued since ResetSentBytes.
func (s *Session) GetSentBytes() int64 { return s.sentBytes.Load() }

// ResetSentBytes restarts the count of GetSentBytes.
func (s *Session) ResetSentBytes() { s.sentBytes.Store(0) }

// Flush is Connection.Flush.
func (s *Session) Flush(done func()) { s.connection.Flush(done) }

// PollInput is Connection.PollInput.
func (s *Session) PollInput(done func()) { s.connection.PollInput(done) }

// MarkActive postpones the expiry of an anonymous session.
func (s *Session) MarkActive() { s.isActive.Store(true) }

// IsWritable is Connection.IsWritable.
func (s *Session) IsWritable() bool { return s.connection.IsWritable() }

// IsClosed reports whether Close has been called.
func (s *Session) IsClosed() bool { return s.isClosed.Load() }

// Close ends s and its connection. Its accepted envelopes are still forwarded.
// Further calls do nothing.
func (s *Session) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed.Swap(true) {
		s.registry.removeSession(s.element)
		s.traders, s.element = nil, nil
		s.connection.Close()
	}
}

// Fail reports failure to the client and closes s.
func (s *Session) Fail(failure *kiwarav1.Error) {
	if !s.IsClosed() {
		s.registry.metrics.AddCounter("failed_sessions", 1)
		s.SendError(0, failure)
		s.Close()
	}
}
