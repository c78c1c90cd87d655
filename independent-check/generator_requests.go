package main

import (
	"fmt"
	"strconv"
	"time"

	"kiwara.example/kiwara/client"
)

const (
	// firstUniqueOrderID starts the IDs of the orders that may be amended. Each always has the same instrument,
	// so an amendment's decimal price stays inside the band.
	firstUniqueOrderID = 1 << 32
	// sessionIDCount exceeds maxSessionsPerTrader, so that the hot trader's sessions are evicted.
	sessionIDCount   = 200
	recentOrderCount = 6
)

func parseDecimal(text string) client.Decimal {
	value, err := client.ParseDecimal(text)
	abortOnError(err)
	return value
}

// drawSubmission returns the operations of one call. A fifth of the calls need rules 5.
func (g *Generator) drawSubmission(now time.Time, settledBatch uint64) []client.Operation {
	switch draw := g.random.IntN(100); {
	case draw < 80:
		return []client.Operation{g.drawOperation(now)}
	case draw < 93:
		return []client.Operation{g.drawKeyedOperation(now)}
	case draw < 95 || len(g.generations) == 0:
		generation := settledBatch + g.random.Uint64N(3) // It may be used already, or above the batch number.
		g.generations = append(g.generations, generation)
		idCount := uint64(2)
		if g.trader == hotTrader {
			idCount = sessionIDCount
		}
		return []client.Operation{client.NewOpenSession(1+g.random.Uint64N(idCount), generation)}
	}
	generation := g.generations[len(g.generations)-1-g.random.IntN(1+g.random.IntN(len(g.generations)))]
	guardedCount := 1 + g.random.IntN(3)
	operations := []client.Operation{client.NewSessionRequest(generation, guardedCount, fmt.Sprintf("request %x", g.random.Uint64()))}
	for range guardedCount {
		operations = append(operations, g.drawKeyedOperation(now))
	}
	return operations
}

// drawKeyedOperation places a new unique order, or repeats, amends or cancels a recent one.
func (g *Generator) drawKeyedOperation(now time.Time) client.Operation {
	draw := g.random.IntN(100)
	if draw < 30 || len(g.uniqueOrders) == 0 {
		order := client.Order{
			ClientOrderID: firstUniqueOrderID + g.uniqueOrderCount.Add(1), Account: g.drawAccount(), Instrument: client.InstrumentID(g.random.IntN(instrumentCount)),
			Side: client.Side(g.random.IntN(2)), TimeInForce: client.GoodTillTime, ExpiryMS: now.UnixMilli() + 500 + g.random.Int64N(1500),
		}
		if g.trader != hotTrader && draw%2 == 0 {
			order.TimeInForce, order.ExpiryMS = client.GoodTillCancelled, 0
		}
		order.Price, order.Quantity = g.drawTerms(&order, now)
		g.uniqueOrders = append(g.uniqueOrders, order)
		return client.NewPlaceUniqueOrder(order)
	}
	age := g.random.IntN(min(len(g.uniqueOrders), recentOrderCount))
	if draw%8 == 0 {
		age = g.random.IntN(len(g.uniqueOrders)) // The first use may precede every fault.
	}
	order := g.uniqueOrders[len(g.uniqueOrders)-1-age]
	instrument, firstQuantity := uint32(order.Instrument), order.Quantity
	order.Price, order.Quantity = g.drawTerms(&order, now)
	switch {
	case draw < 50:
		return client.NewPlaceUniqueOrder(order)
	case draw < 54:
		return client.NewPlaceOrder(order)
	case draw < 66:
		return client.NewCancelOrder(order.ClientOrderID)
	}
	revision := client.OrderRevision{Quantity: parseDecimal(formatQuantity(instrument, order.Quantity)), Price: parseDecimal(formatPrice(instrument, order.Price))}
	switch g.random.IntN(10) {
	case 0, 1:
		revision.OpenQuantity = parseDecimal(formatQuantity(instrument, firstQuantity))
	case 2:
		revision.Quantity = parseDecimal(strconv.FormatInt(order.Quantity, 10)) // It may be no multiple of the lot size.
	case 3:
		revision.Price = parseDecimal(formatPrice(instrument, order.Price) + "1")
	}
	return client.NewAmendOrder(order.ClientOrderID, revision)
}
