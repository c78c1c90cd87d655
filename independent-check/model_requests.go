package main

import (
	"math/big"
	"strconv"

	"kiwara.example/kiwara/client"
)

const (
	maxSessionsPerTrader = 64
	// quoteUnitsPerAsset is 10^decimals of the quote asset. Each base asset has 0 decimals.
	quoteUnitsPerAsset = 100
	// extraPriceDigits is the constant of k in "Amending an order" of docs/market-rules.md.
	extraPriceDigits = 5
)

type sessionModel struct {
	generation, requestCount uint64
	// lastUse orders the sessions of a trader by their last opening or recorded request.
	lastUse int
}

// applyBody returns the result of each operation of one envelope.
func (m *Model) applyBody(trader uint32, operations []client.Operation) []client.ResultCode {
	codes := make([]client.ResultCode, len(operations))
	for index := 0; index < len(operations); index++ {
		if operation := &operations[index]; operation.Kind == operationSessionRequest {
			end := index + 1 + operation.GuardedCount
			m.applySessionRequest(trader, operations[index:end], codes[index:end])
			index = end - 1
		} else {
			codes[index] = m.applyOperation(trader, operation)
		}
	}
	return codes
}

// applySessionRequest takes the request followed by its guarded operations, and fills codes.
func (m *Model) applySessionRequest(traderID uint32, operations []client.Operation, codes []client.ResultCode) {
	trader, request := &m.traders[traderID], &operations[0]
	for sessionID, session := range trader.sessions {
		if session.generation != request.Generation {
			continue
		}
		m.eventCounts["recorded_session_requests"]++
		trader.sessionUseCount++
		session.requestCount++
		session.lastUse = trader.sessionUseCount
		m.addRecord(traderID, newRequestRecord(sessionID, session.requestCount, request.GuardedCount, request.Reference))
		for index := 1; index < len(operations); index++ {
			codes[index] = m.applyOperation(traderID, &operations[index])
			if index == 1 || codes[index] == client.ResultOK {
				codes[0] = codes[index]
			}
		}
		return
	}
	m.eventCounts["fenced_session_requests"]++
	for index := range codes {
		codes[index] = client.ResultNotAuthorized
	}
}

func (m *Model) openSession(traderID uint32, sessionID, generation uint64) client.ResultCode {
	trader := &m.traders[traderID]
	if generation > m.batch || generation <= trader.highestGeneration {
		return client.ResultInvalidTime
	}
	if trader.sessions[sessionID] == nil {
		if len(trader.sessions) == maxSessionsPerTrader {
			m.evictOldestSession(trader)
		}
		trader.sessions[sessionID] = &sessionModel{}
	}
	session := trader.sessions[sessionID]
	trader.sessionUseCount++
	trader.highestGeneration, session.generation, session.lastUse = generation, generation, trader.sessionUseCount
	m.addRecord(traderID, newSessionRecord(sessionID, generation, session.requestCount))
	return client.ResultOK
}

func (m *Model) evictOldestSession(trader *traderModel) {
	oldestID, oldestUse := uint64(0), trader.sessionUseCount+1
	for sessionID, session := range trader.sessions {
		if session.lastUse < oldestUse {
			oldestID, oldestUse = sessionID, session.lastUse
		}
	}
	delete(trader.sessions, oldestID)
	m.eventCounts["evicted_sessions"]++
}

// placeUniqueOrder never expires an ID, because no scenario lasts an hour.
func (m *Model) placeUniqueOrder(trader uint32, request *client.Order) client.ResultCode {
	usedIDs := m.traders[trader].uniqueOrderBatches
	if firstBatch, isUsed := usedIDs[request.ClientOrderID]; isUsed {
		m.eventCounts["repeated_unique_orders"]++
		m.addRecord(trader, newUsedIDRecord(request.ClientOrderID, firstBatch))
		return client.ResultAlreadyApplied
	}
	code := m.placeOrder(trader, request, nil)
	if code == client.ResultOK {
		usedIDs[request.ClientOrderID] = m.batch
		openedIndex := len(m.records[trader]) - 1
		m.addRecord(trader, m.records[trader][openedIndex])
		m.records[trader][openedIndex] = newUsedIDRecord(request.ClientOrderID, m.batch)
	}
	return code
}

// amendOrder also returns the replacement, which has only its ID if target is nil.
func (m *Model) amendOrder(trader uint32, operation *client.Operation, target *orderModel) (*client.Order, client.ResultCode) {
	if target == nil {
		return &client.Order{ClientOrderID: operation.TargetOrderID}, client.ResultUnknownOrder
	}
	request, revision, instrument := target.Order, operation.Revision, uint32(target.Instrument)
	if revision.OpenQuantity.Mantissa != 0 && convertQuantity(instrument, revision.OpenQuantity) != target.remaining {
		return &request, client.ResultReplaceMismatch
	}
	request.Quantity, request.Price = convertQuantity(instrument, revision.Quantity), convertPrice(instrument, revision.Price)
	code := m.placeOrder(trader, &request, target)
	m.eventCounts["amendments_"+code.String()]++
	return &request, code
}

func convertDecimal(value client.Decimal) *big.Rat {
	return new(big.Rat).SetFrac(new(big.Int).SetUint64(value.Mantissa), new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(value.Scale)), nil))
}

// convertQuantity returns 0 unless value is a whole number of lots.
func convertQuantity(instrument uint32, value client.Decimal) int64 {
	lots := new(big.Rat).Quo(convertDecimal(value), big.NewRat(getLotUnits(instrument), 1))
	if !lots.IsInt() {
		return 0
	}
	return lots.Num().Int64()
}

func getTickSize(instrument uint32) *big.Rat {
	return big.NewRat(getTickUnits(instrument), quoteUnitsPerAsset*getLotUnits(instrument))
}

// convertPrice returns 0 unless value is a whole number of ticks, exactly or as formatPrice rounds it.
func convertPrice(instrument uint32, value client.Decimal) int64 {
	price := convertDecimal(value)
	ticks := new(big.Rat).Quo(price, getTickSize(instrument))
	nearest, _ := strconv.ParseInt(ticks.FloatString(0), 10, 64)
	if rounded, _ := new(big.Rat).SetString(formatPrice(instrument, nearest)); ticks.IsInt() || rounded.Cmp(price) == 0 {
		return nearest
	}
	return 0
}

// formatPrice rounds half up to k digits. That is exact for each finite tick size of the genesis.
func formatPrice(instrument uint32, ticks int64) string {
	tickSize := getTickSize(instrument)
	return new(big.Rat).Mul(tickSize, big.NewRat(ticks, 1)).FloatString(extraPriceDigits + len(tickSize.Denom().String()))
}

func formatQuantity(instrument uint32, lots int64) string {
	return strconv.FormatInt(lots*getLotUnits(instrument), 10)
}

func newUsedIDRecord(orderID, firstBatch uint64) Record {
	return Record{Kind: client.RecordOrderIDUsed, OrderID: orderID, FirstBatch: firstBatch}
}

func newSessionRecord(sessionID, generation, requestCount uint64) Record {
	return Record{Kind: client.RecordSessionOpened, OrderID: sessionID, Generation: generation, RequestCount: requestCount}
}

func newRequestRecord(sessionID, requestCount uint64, operationCount int, reference string) Record {
	return Record{Kind: client.RecordSessionRequest, OrderID: sessionID, RequestCount: requestCount, Quantity: int64(operationCount), Reference: reference}
}
