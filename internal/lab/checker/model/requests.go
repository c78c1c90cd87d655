package model

import (
	"math"
	"math/big"

	"kiwara.example/kiwara/internal/protocol"
)

// uniqueOrders holds the IDs of a trader's unique orders of the last hour.
type uniqueOrders struct {
	firstBatches map[uint64]uint64
	// uses is oldest first.
	uses []idUse
}

func (u *uniqueOrders) removeExpired(timeMS int64) {
	const hourMS = 3600 * 1000
	for ; len(u.uses) > 0 && timeMS >= u.uses[0].timeMS+hourMS; u.uses = u.uses[1:] {
		delete(u.firstBatches, u.uses[0].id)
	}
}

func (m *Model) placeUniqueOrder(t *trader, request *protocol.Order) protocol.ResultCode {
	id, log := request.ClientOrderID, &t.uniqueOrders
	if firstBatch, isUsed := log.firstBatches[id]; isUsed {
		t.records = (&protocol.UsedOrderID{ClientOrderID: id, FirstBatch: firstBatch}).Append(t.beginRecord(protocol.RecordOrderIDUsed))
		return protocol.ResultAlreadyApplied
	}
	if code := m.checkOrder(t, request, nil); code != protocol.ResultOK {
		return code
	}
	if len(log.uses) >= m.getLimit(t, protocol.LimitUniqueOrderIDs) {
		return protocol.ResultLimitExceeded
	}
	if log.firstBatches == nil {
		log.firstBatches = map[uint64]uint64{}
	}
	log.firstBatches[id], log.uses = m.batch, append(log.uses, idUse{id, m.timeMS})
	t.records = (&protocol.UsedOrderID{ClientOrderID: id, FirstBatch: m.batch}).Append(t.beginRecord(protocol.RecordOrderIDUsed))
	return m.placeOrder(t, request, nil)
}

func (m *Model) amendOrder(t *trader, clientOrderID uint64, revision *protocol.OrderRevision) protocol.ResultCode {
	target := t.orders[clientOrderID]
	if target == nil || target.withdrawalReason != 0 {
		return protocol.ResultUnknownOrder
	}
	request, isMatch := m.reviseOrder(target, revision)
	if !isMatch {
		return protocol.ResultReplaceMismatch
	}
	return m.placeOrder(t, &request, target)
}

// reviseOrder returns the replacement of target, and whether that has the open quantity that revision expects.
func (m *Model) reviseOrder(target *order, revision *protocol.OrderRevision) (request protocol.Order, isMatch bool) {
	b := m.books[target.Instrument]
	lotSize := divideByPowerOfTen(big.NewInt(b.LotUnits), m.assets[b.Base].Decimals)
	tickSize := new(big.Rat).Quo(divideByPowerOfTen(big.NewInt(b.TickUnits), m.assets[b.Quote].Decimals), lotSize)
	request = target.Order
	request.PostOnly = revision.PostOnly
	request.Quantity, request.Price = countSteps(revision.Quantity, lotSize), countSteps(revision.Price, tickSize)
	if request.ExpiryMS == math.MaxInt64 && m.network.RulesAt(target.batch) < protocol.Rules4 {
		request.TimeInForce, request.ExpiryMS = protocol.GoodTillCancelled, 0
	}
	return request, revision.OpenQuantity.Mantissa == 0 || countSteps(revision.OpenQuantity, lotSize) == target.Quantity
}

func divideByPowerOfTen(value *big.Int, exponent uint8) *big.Rat {
	return new(big.Rat).SetFrac(value, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil))
}

// countSteps returns 0 unless decimal stands for a whole number of steps of size.
func countSteps(decimal protocol.Decimal, size *big.Rat) int64 {
	const extraDigits = 5
	value := divideByPowerOfTen(new(big.Int).SetUint64(decimal.Mantissa), decimal.Scale)
	count, _ := new(big.Int).SetString(new(big.Rat).Quo(value, size).FloatString(0), 10)
	multiple := new(big.Rat).Mul(new(big.Rat).SetInt(count), size)
	if _, isFinite := size.FloatPrec(); !isFinite && multiple.Cmp(value) != 0 {
		multiple.SetString(multiple.FloatString(len(size.Denom().String()) + extraDigits))
	}
	if !count.IsInt64() || multiple.Cmp(value) != 0 {
		return 0
	}
	return count.Int64()
}

// sessions holds a trader's sessions by ID.
type sessions struct {
	byID           map[uint64]*session
	lastGeneration uint64
	// useCount numbers the openings and the recorded requests.
	useCount int
}

type session struct {
	protocol.Session
	lastUse int
}

func (s *sessions) markUsed(used *session) {
	s.useCount++
	used.lastUse = s.useCount
}

func (s *sessions) evictLeastRecentlyUsed() {
	var oldest *session
	for _, candidate := range s.byID {
		if oldest == nil || candidate.lastUse < oldest.lastUse {
			oldest = candidate
		}
	}
	delete(s.byID, oldest.ID)
}

func (m *Model) openSession(t *trader, id, generation uint64) protocol.ResultCode {
	const maxSessions = 64
	s := &t.sessions
	if generation <= s.lastGeneration || generation > m.batch {
		return protocol.ResultInvalidTime
	}
	if s.byID == nil {
		s.byID = map[uint64]*session{}
	}
	if s.byID[id] == nil {
		s.byID[id] = &session{Session: protocol.Session{ID: id}}
	}
	opened := s.byID[id]
	opened.Generation, s.lastGeneration = generation, generation
	s.markUsed(opened)
	if len(s.byID) > maxSessions {
		s.evictLeastRecentlyUsed()
	}
	t.records = opened.Append(t.beginRecord(protocol.RecordSessionOpened))
	return protocol.ResultOK
}

// applyRequest takes a session request with the operations that it guards, and sets their results.
func (m *Model) applyRequest(t *trader, scope *protocol.KeyScope, operations []protocol.Operation, results []protocol.ResultCode) {
	request := &operations[0]
	var current *session
	for _, candidate := range t.sessions.byID {
		if candidate.Generation == request.Generation {
			current = candidate
		}
	}
	if current == nil || m.isOutsideScope(t, scope, request) {
		for index := range results {
			results[index] = protocol.ResultNotAuthorized
		}
		return
	}
	current.RequestCount++
	t.sessions.markUsed(current)
	record := protocol.SessionRequest{SessionID: current.ID, RequestCount: current.RequestCount, OperationCount: len(operations) - 1, Reference: request.Reference}
	t.records = record.Append(t.beginRecord(protocol.RecordSessionRequest))
	for index := 1; index < len(operations); index++ {
		results[index] = m.applyScopedOperation(t, scope, &operations[index])
		if index == 1 || results[index] == protocol.ResultOK {
			results[0] = results[index]
		}
	}
}
