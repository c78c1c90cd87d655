package fixbridge

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/quickfixgo/enum"

	"kiwara.example/kiwara/client"
)

// order is one version of a FIX order. Each replacement is a new order on the exchange, with its own client order ID.
// Quantity is that of the exchange order, and TotalLots is the FIX OrderQty, which includes earlier fills.
type order struct {
	client.Order
	ClOrdID string
	// OrderID is the client order ID of the first version.
	OrderID               uint64
	TotalLots, FilledLots int64
	// FilledValue is the sum of ticks times lots over the fills. It is replaced, never modified, so copies share it.
	FilledValue *big.Int
	Status      enum.OrdStatus
	// PendingCancels lists the IDs of the cancel requests that have no outcome yet, oldest first.
	PendingCancels []uint64 `json:",omitempty"`
}

func (o *order) isActive() bool {
	return o.Status == enum.OrdStatus_PENDING_NEW || o.Status == enum.OrdStatus_NEW || o.Status == enum.OrdStatus_PARTIALLY_FILLED
}

// request is an operation that was sent to the exchange and has no outcome yet.
type request struct {
	// ID increases with each request. It is the client order ID of Order.
	ID      uint64
	ClOrdID string
	// Order is nil for a cancel.
	Order *order `json:",omitempty"`
	// TargetID is the client order ID of the order to cancel or replace, and 0 for a new order.
	TargetID uint64 `json:",omitempty"`
}

// identity is what a state directory belongs to.
type identity struct {
	Version int
	Network client.Hash
	Trader  client.TraderID
	Session string
}

// state is a deterministic function of the journal's entries.
type state struct {
	Identity identity
	// Batch is the last settled batch that is applied, and nil before the first connection.
	Batch  *uint64
	LastID uint64
	// BarrierID is the target of a cancel that is sent after a restart. When that cancel has settled, no request
	// with a lower ID can still take effect.
	BarrierID uint64
	// Orders is keyed by client order ID. Closed orders stay until the next sequence reset.
	Orders   map[uint64]*order
	Requests map[uint64]*request
	// ClOrdIDs maps the ClOrdID of each of Orders to its client order ID.
	ClOrdIDs map[string]uint64
	// Outbox holds the reports that have no FIX sequence number yet.
	Outbox []report

	NextSenderSequence, NextTargetSequence int
	SessionStart                           time.Time
	// sentMessages holds the messages since SessionStart, by sequence number, for resend requests.
	sentMessages map[int][]byte
	// unconfirmed holds the sent reports that the initiator may not have received, oldest first.
	unconfirmed []sentReport
}

func newState(id identity) *state {
	return &state{Identity: id, Orders: map[uint64]*order{}, Requests: map[uint64]*request{}, ClOrdIDs: map[string]uint64{}}
}

// entry is one atomic change of the state. Each field that is set has an effect.
type entry struct {
	// Checkpoint replaces the whole state.
	Checkpoint *state `json:",omitempty"`

	TimeMS   int64      `json:",omitempty"`
	Requests []*request `json:",omitempty"`
	// Reports answer a FIX message without the exchange.
	Reports []report `json:",omitempty"`
	// FailedIDs are requests that had no effect, because of Reason.
	FailedIDs []uint64 `json:",omitempty"`
	Reason    string   `json:",omitempty"`
	// Batch has settled with the trader's canonical Records.
	Batch     *uint64 `json:",omitempty"`
	Records   []byte  `json:",omitempty"`
	BarrierID uint64  `json:",omitempty"`

	// Message was given MessageSequence. If it is a report, it is the first of the outbox.
	Message            []byte `json:",omitempty"`
	MessageSequence    int    `json:",omitempty"`
	NextSenderSequence int    `json:",omitempty"`
	NextTargetSequence int    `json:",omitempty"`
	// NeedsConfirmation keeps the report in Message until an entry's ConfirmedSequence reaches MessageSequence.
	NeedsConfirmation bool `json:",omitempty"`
	ConfirmedSequence int  `json:",omitempty"`
}

func (s *state) apply(e *entry) {
	for _, r := range e.Requests {
		s.addRequest(r)
	}
	s.Outbox = append(s.Outbox, e.Reports...)
	for _, id := range e.FailedIDs {
		s.failRequest(id, e.Reason, e.TimeMS)
	}
	if e.Batch != nil {
		s.applySettlement(*e.Batch, e.TimeMS, e.Records)
	}
	if e.BarrierID != 0 {
		s.BarrierID, s.LastID = e.BarrierID, e.BarrierID
	}
	s.applyDelivery(e)
	s.NextSenderSequence = cmp.Or(e.NextSenderSequence, s.NextSenderSequence)
	s.NextTargetSequence = cmp.Or(e.NextTargetSequence, s.NextTargetSequence)
}

// resetSession starts a FIX session at sequence number 1, and forgets the closed orders that no request names.
func (s *state) resetSession(now time.Time) {
	s.NextSenderSequence, s.NextTargetSequence, s.SessionStart, s.sentMessages = 1, 1, now, map[int][]byte{}
	s.requeueUnconfirmed()
	isTarget := map[uint64]bool{}
	for _, r := range s.Requests {
		isTarget[r.TargetID] = true
	}
	maps.DeleteFunc(s.Orders, func(id uint64, o *order) bool { return !o.isActive() && !isTarget[id] })
	maps.DeleteFunc(s.ClOrdIDs, func(_ string, id uint64) bool { return s.Orders[id] == nil })
}

func (s *state) addRequest(r *request) {
	s.Requests[r.ID], s.LastID = r, r.ID
	if r.Order != nil {
		s.Orders[r.ID], s.ClOrdIDs[r.ClOrdID] = new(*r.Order), r.ID
	} else {
		s.Orders[r.TargetID].PendingCancels = append(s.Orders[r.TargetID].PendingCancels, r.ID)
	}
}

// takeRequest removes a pending request. It returns nil if there is none.
func (s *state) takeRequest(id uint64) *request {
	r := s.Requests[id]
	delete(s.Requests, id)
	if r != nil && r.Order == nil {
		target := s.Orders[r.TargetID]
		target.PendingCancels = slices.DeleteFunc(slices.Clone(target.PendingCancels), func(other uint64) bool { return other == id })
	}
	return r
}

// failRequest reports that a request had no effect.
func (s *state) failRequest(id uint64, reason string, timeMS int64) {
	r := s.takeRequest(id)
	if r == nil {
		return
	}
	if r.Order != nil {
		s.Orders[id].Status = enum.OrdStatus_REJECTED
	}
	if r.TargetID == 0 {
		s.Outbox = append(s.Outbox, newOrderRejection(s.Orders[id], fmt.Sprint("R", id), reason, timeMS))
	} else {
		target := s.Orders[r.TargetID]
		s.Outbox = append(s.Outbox, newCancelRejection(r.ClOrdID, target.ClOrdID, target, r.Order != nil, reason, timeMS))
	}
}
