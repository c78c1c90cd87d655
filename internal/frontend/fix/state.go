package fix

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/quickfixgo/enum"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
)

// order is one version of a FIX order. Each replacement is a new order on the exchange, with its own client order ID.
// Quantity is that of the exchange order, and TotalLots is the FIX OrderQty, which includes earlier fills.
type order struct {
	client.Order
	ClOrdID string
	// RequestID is set if the version's ID is not ClientOrderID, because it is a quote that reuses that of an earlier one.
	RequestID uint64 `json:",omitempty"`
	// OrderID is the ID of the first version.
	OrderID               uint64
	TotalLots, FilledLots int64
	// FilledValue is the sum of ticks times lots over the fills. It is replaced, never modified, so copies share it.
	FilledValue *big.Int
	Status      enum.OrdStatus
	// PendingCancels lists the IDs of the cancel requests that have no outcome yet, oldest first.
	PendingCancels []uint64 `json:",omitempty"`
	// IsReplaced is set if the exchange replaced this version while a replace request was pending. Another client may
	// have done that, so the chain continues only if such a request succeeds.
	IsReplaced bool `json:",omitempty"`
	// AdoptedDepth counts the versions from the chain's first that release 0.5.0 adopted to this one, whose IDs need not increase.
	AdoptedDepth int `json:",omitempty"`
	// IsDayOrder tells TimeInForce 0 from 6.
	IsDayOrder bool `json:",omitempty"`
	// IsMarket is set if the bridge chose the limit.
	IsMarket bool `json:",omitempty"`
	// QuoteEntryID is set for one side of a MassQuote entry, or IsRebuiltQuote if that was rebuilt from the records.
	QuoteEntryID   string `json:",omitempty"`
	IsRebuiltQuote bool   `json:",omitempty"`
	// LacksTerms is set if the order was rebuilt from the record of its rejection.
	LacksTerms bool `json:",omitempty"`
	// Route addresses the order's reports.
	Route []fixsession.Field `json:",omitempty"`
	// isNew is set, with receivedMS, if the order arrived after the last checkpoint, whose Receipts therefore lack it.
	isNew      bool
	receivedMS int64
}

// getID returns the ID of the request that placed the version.
func (o *order) getID() uint64 { return cmp.Or(o.RequestID, o.ClientOrderID) }

func (o *order) setRequestID(id uint64) {
	if id != o.ClientOrderID {
		o.RequestID = id
	}
}

func (o *order) isQuote() bool { return o.QuoteEntryID != "" || o.IsRebuiltQuote }

// continueChain gives o what a replacement inherits from target.
func (o *order) continueChain(target *order) {
	o.OrderID, o.FilledLots, o.FilledValue = target.OrderID, target.FilledLots, target.FilledValue
	o.QuoteEntryID, o.IsRebuiltQuote, o.Route = target.QuoteEntryID, target.IsRebuiltQuote, target.Route
	if target.AdoptedDepth > 0 {
		o.AdoptedDepth = target.AdoptedDepth + 1
	}
}

func (o *order) isActive() bool {
	return o.Status == enum.OrdStatus_PENDING_NEW || o.Status == enum.OrdStatus_NEW || o.Status == enum.OrdStatus_PARTIALLY_FILLED
}

func (o *order) wasOpened() bool {
	return o.Status != enum.OrdStatus_PENDING_NEW && o.Status != enum.OrdStatus_REJECTED
}

func (o *order) removePendingCancel(id uint64) {
	o.PendingCancels = slices.DeleteFunc(slices.Clone(o.PendingCancels), func(other uint64) bool { return other == id })
}

// request is an order, a replace or a cancel that was sent to the exchange and has no outcome yet.
type request struct {
	// ID is that of Order, and of the first operation. Each operation of the session has a higher ID than the last.
	ID      uint64
	ClOrdID string
	// Order is nil for a cancel.
	Order *order `json:",omitempty"`
	// TargetID is the ID of the version to cancel or replace, and 0 for a new order.
	TargetID uint64 `json:",omitempty"`
	// ReplacementIDs are the further targets of a cancel: the chain's pending replacements. At most one version is open
	// at a time, so the cancel closes the chain whichever of them succeed.
	ReplacementIDs []uint64 `json:",omitempty"`
	// Route addresses the answer to a cancel.
	Route []fixsession.Field `json:",omitempty"`
	// IsRequote marks the cancel that a MassQuote implies. It has no answer if the quote has closed otherwise.
	IsRequote bool `json:",omitempty"`
	// messageType and retryCount are not stored, because only the process that received a request submits it.
	messageType enum.MsgType
	retryCount  int
}

func (r *request) isReplacement() bool { return r.Order != nil && r.TargetID != 0 }

func (r *request) getLastOperationID() uint64 { return r.ID + uint64(len(r.ReplacementIDs)) }

func (r *request) listTargetIDs() []uint64 {
	if r.TargetID == 0 {
		return nil
	}
	return append([]uint64{r.TargetID}, r.ReplacementIDs...)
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
	Session  exchangeSession `json:",omitzero"`
	// Batch is the last settled batch that is applied, and nil before the first connection.
	Batch *uint64
	// SeenCut is that of the last entry with a Batch.
	SeenCut client.SeenCut `json:",omitzero"`
	LastID  uint64
	// BarrierID is above the IDs of the requests from before the last start.
	BarrierID uint64
	// closed takes the closed orders from Orders and ClOrdIDs. residentIDs has every key of Orders, in the order of examination.
	closed      closedOrders
	residentIDs []uint64
	// targetedVersions and targetedChains count the pending requests that target a version and a chain.
	targetedVersions, targetedChains referenceCounts
	// Orders is keyed by the ID of the version.
	Orders   map[uint64]*order
	Requests map[uint64]*request
	// laterVersions maps an OrderID to the chain's current version, unless that is the first.
	laterVersions map[uint64]*order
	// activeIDs has the OrderID of every open or pending chain, and of some closed ones, in increasing order.
	activeIDs []uint64
	// replacementIDs maps an OrderID to the IDs of its pending replace requests, oldest first.
	replacementIDs map[uint64][]uint64
	// quoteIDs has the OrderID of every open or pending quote, and of some closed ones.
	quoteIDs map[quoteKey][]uint64
	// reusingIDs maps a client order ID to the IDs of the versions in Orders that reuse it, oldest first.
	reusingIDs map[uint64][]uint64
	// instrumentCount is above the instrument of every order and report.
	instrumentCount int
	// ClOrdIDs maps each ClOrdID that is in use, and not spilled, to the ID of its version.
	ClOrdIDs map[string]uint64
	// Receipts is keyed by ClOrdID. With ClOrdIDs and closed, it is complete for the requests that arrived after PrunedUntilMS.
	Receipts      map[string]receipt
	PrunedUntilMS int64
	// MayLackOrdersBeforeMS is the last start that found the directory to be an old copy, or 0.
	MayLackOrdersBeforeMS int64 `json:",omitempty"`
	// SupersededIDs has the OrderID of each quote that a MassQuote of release 0.5.0 left to an earlier cancel. They are abandoned.
	SupersededIDs map[uint64]bool `json:",omitempty"`
	// Outbox holds the reports that have no FIX sequence number yet.
	Outbox []*report

	NextSenderSequence, NextTargetSequence int
	SessionStart                           time.Time
	// unconfirmed holds the sent reports that the initiator may not have received, oldest first.
	unconfirmed []sentReport
}

func newState(id identity) *state {
	return &state{
		Identity: id, Orders: map[uint64]*order{}, Requests: map[uint64]*request{}, laterVersions: map[uint64]*order{},
		replacementIDs: map[uint64][]uint64{}, quoteIDs: map[quoteKey][]uint64{}, ClOrdIDs: map[string]uint64{}, Receipts: map[string]receipt{},
		targetedVersions: referenceCounts{}, targetedChains: referenceCounts{}, reusingIDs: map[uint64][]uint64{},
	}
}

// restoreIndexes completes a state that was decoded from a checkpoint. Those of release 0.2.0 have no receipts.
func (s *state) restoreIndexes() {
	s.indexCurrentVersions()
	s.replacementIDs, s.quoteIDs = map[uint64][]uint64{}, map[quoteKey][]uint64{}
	s.targetedVersions, s.targetedChains = referenceCounts{}, referenceCounts{}
	for _, id := range slices.Sorted(maps.Keys(s.Requests)) {
		s.countTargets(s.Requests[id], 1)
		if r := s.Requests[id]; r.isReplacement() {
			s.replacementIDs[r.Order.OrderID] = append(s.replacementIDs[r.Order.OrderID], id)
		}
	}
	for _, o := range s.Orders {
		s.countInstrument(o)
	}
	for _, r := range s.Outbox {
		s.countInstrument(r.Order)
	}
	for _, o := range s.listActiveOrders(orderScope{}) {
		if o.isQuote() {
			s.indexQuote(o)
		}
	}
	if s.Receipts != nil {
		return
	}
	s.Receipts = map[string]receipt{}
	for clOrdID, id := range s.ClOrdIDs {
		s.Receipts[clOrdID] = receipt{TimeMS: s.SessionStart.UnixMilli(), OrderID: s.Orders[id].OrderID}
	}
	if s.LastID != 0 {
		s.PrunedUntilMS = s.SessionStart.UnixMilli()
	}
}

// countInstrument accepts nil.
func (s *state) countInstrument(o *order) {
	if o != nil {
		s.instrumentCount = max(s.instrumentCount, int(o.Instrument)+1)
	}
}

// entry is one atomic change of the state. Each field that is set has an effect. Applying it changes no stored field.
type entry struct {
	// Checkpoint replaces the whole state.
	Checkpoint *state `json:",omitempty"`

	TimeMS   int64      `json:",omitempty"`
	Requests []*request `json:",omitempty"`
	// Receipts are those that Requests does not imply: of a cancel, of a mass cancel, or of a request that the bridge rejected.
	Receipts map[string]receipt `json:",omitempty"`
	// PrunedUntilMS raises that of the state.
	PrunedUntilMS int64 `json:",omitempty"`
	// Reports answer a FIX message without the exchange.
	Reports []*report `json:",omitempty"`
	// FailedIDs are requests that had no effect, because of Reason.
	FailedIDs []uint64 `json:",omitempty"`
	Reason    string   `json:",omitempty"`
	// Batch has settled with the trader's canonical Records.
	Batch     *uint64 `json:",omitempty"`
	Records   []byte  `json:",omitempty"`
	BarrierID uint64  `json:",omitempty"`
	// SeenCut shows a later start whether the network still has Batch.
	SeenCut client.SeenCut `json:",omitzero"`
	// Symbols has the instruments of the openings in Records, if the bridge is starting.
	Symbols map[client.InstrumentID]string `json:",omitempty"`

	// A process starts with StartedSessionID, tries to open SentGeneration, and has applied the batch of OpenedSession.
	StartedSessionID uint64          `json:",omitempty"`
	SentGeneration   uint64          `json:",omitempty"`
	OpenedSession    *client.Session `json:",omitempty"`
	// SearchedID raises that of the session.
	SearchedID uint64 `json:",omitempty"`

	// MayRepeatOutbox gives the queued reports PossResend.
	MayRepeatOutbox bool `json:",omitempty"`
	// Message was given MessageSequence. If it is a report, it is the first of the outbox.
	Message            []byte `json:",omitempty"`
	MessageSequence    int    `json:",omitempty"`
	NextSenderSequence int    `json:",omitempty"`
	NextTargetSequence int    `json:",omitempty"`
	// NeedsConfirmation keeps the report in Message until an entry's ConfirmedSequence reaches MessageSequence.
	NeedsConfirmation bool `json:",omitempty"`
	ConfirmedSequence int  `json:",omitempty"`

	// The following fields describe requests without a session, which releases up to 0.5.0 sent.

	// Claimed is an order that the state lacked, and that a cancel in Requests targets.
	Claimed *order `json:",omitempty"`
	// MayLackOrdersBeforeMS raises that of the state, and lets the chains adopt the unrequested replacements in Records.
	MayLackOrdersBeforeMS int64 `json:",omitempty"`
	// SupersededIDs extends that of the state.
	SupersededIDs []uint64 `json:",omitempty"`
	// AppliedCancelIDs are the cancel requests that Batch included.
	AppliedCancelIDs []uint64 `json:",omitempty"`
}

func (s *state) apply(e *entry) {
	if e.Claimed != nil {
		s.claimOrder(e.Claimed, e.TimeMS)
	}
	for _, r := range e.Requests {
		s.addRequest(r, e.TimeMS)
		if s.Session.OwnGeneration != 0 {
			s.Session.LastID = r.getLastOperationID()
		}
	}
	s.addReceipts(e.Receipts)
	s.PrunedUntilMS = max(s.PrunedUntilMS, e.PrunedUntilMS)
	s.MayLackOrdersBeforeMS = max(s.MayLackOrdersBeforeMS, e.MayLackOrdersBeforeMS)
	s.Outbox = append(s.Outbox, e.Reports...)
	for _, id := range e.FailedIDs {
		s.failRequest(id, e.Reason, e.TimeMS)
	}
	reportCount, isStarting := len(s.Outbox), s.Session.isStarting()
	if e.Batch != nil {
		s.applySettlement(e)
		s.spillOrders(spillStepsPerSettlement)
	}
	s.applySessionChanges(e)
	for _, r := range s.Outbox[reportCount:] { // The process that continued an old copy may have sent them.
		r.IsResend = isStarting
	}
	if e.Batch != nil || e.SupersededIDs != nil {
		s.updateSupersededQuotes(e.SupersededIDs)
	}
	s.spillOrders(spillStepsPerRequest * len(e.Requests))
	if e.BarrierID != 0 {
		s.BarrierID, s.LastID = e.BarrierID, e.BarrierID
	}
	s.applyDelivery(e)
	s.NextTargetSequence = cmp.Or(e.NextTargetSequence, s.NextTargetSequence)
}

// resetSession starts a FIX session at sequence number 1, and prunes the closed orders.
func (s *state) resetSession(now time.Time) {
	s.NextSenderSequence, s.NextTargetSequence, s.SessionStart = 1, 1, now
	s.requeueUnconfirmed()
	s.pruneReceipts(now)
	s.pruneOrders()
}

func (s *state) addRequest(r *request, timeMS int64) {
	s.Requests[r.ID], s.LastID = r, max(s.LastID, r.getLastOperationID())
	s.countTargets(r, 1)
	s.countInstrument(r.Order)
	if r.Order == nil {
		for _, id := range r.listTargetIDs() {
			s.Orders[id].PendingCancels = append(s.Orders[id].PendingCancels, r.ID)
		}
		return
	}
	s.Orders[r.ID], s.ClOrdIDs[r.ClOrdID] = new(*r.Order), r.ID
	s.Orders[r.ID].isNew, s.Orders[r.ID].receivedMS = true, timeMS
	s.residentIDs = append(s.residentIDs, r.ID)
	if r.isReplacement() {
		s.replacementIDs[r.Order.OrderID] = append(s.replacementIDs[r.Order.OrderID], r.ID)
		return
	}
	s.addActiveID(r.ID)
	s.indexReusedID(r.Order)
	if r.Order.isQuote() {
		s.indexQuote(r.Order)
	}
}

// takeRequest removes a pending request. It returns nil if there is none.
func (s *state) takeRequest(id uint64) *request {
	r := s.Requests[id]
	if r == nil {
		return nil
	}
	delete(s.Requests, id)
	s.countTargets(r, -1)
	if r.Order == nil {
		for _, targetID := range r.listTargetIDs() {
			s.Orders[targetID].removePendingCancel(id)
		}
	}
	if r.isReplacement() {
		remaining := slices.DeleteFunc(s.replacementIDs[r.Order.OrderID], func(other uint64) bool { return other == id })
		s.replacementIDs[r.Order.OrderID] = remaining
		if len(remaining) == 0 {
			delete(s.replacementIDs, r.Order.OrderID)
		}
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
		return
	}
	target := s.getCurrentVersion(s.Orders[r.TargetID])
	if target.IsReplaced && target.isActive() {
		orderEvent{state: s, execID: fmt.Sprint("C", id), timeMS: timeMS}.applyClosure(target, client.CloseReplaced)
	}
	if r.IsRequote && !target.isActive() {
		target = s.findEarlierQuote(target)
	}
	if target == nil {
		return
	}
	rejection := newCancelRejection(r.ClOrdID, target.ClOrdID, target, r.Order != nil, reason, timeMS)
	rejection.Route = r.Route
	if r.Order != nil {
		rejection.Route = r.Order.Route
	}
	s.Outbox = append(s.Outbox, rejection)
}
