package protocoltest

import (
	"fmt"
	"math"
	"math/rand/v2"

	"kiwara.example/kiwara/internal/protocol"
)

// SpareKeyCount is the number of keys DeriveKey("spare", i) that random operations add and revoke.
const SpareKeyCount = 3

// OperationSource draws operations for the traders of NewGenesis. Values come
// from small ranges, so that orders cross and IDs collide, and are sometimes extreme.
type OperationSource struct {
	Random *rand.Rand
}

// DrawOperation returns an operation of any kind of rules 1. timeMS is the approximate batch time.
func (s OperationSource) DrawOperation(trader protocol.TraderID, timeMS int64) protocol.Operation {
	random := s.Random
	operation := protocol.Operation{
		Order: protocol.Order{
			ClientOrderID: random.Uint64N(24), Account: s.drawAccount(trader), Instrument: protocol.InstrumentID(s.drawID(2)),
			Side: protocol.Side(random.IntN(2)), TimeInForce: protocol.TimeInForce(random.IntN(3)),
			Price: s.drawValue(95, 10), Quantity: s.drawValue(1, 6), ExpiryMS: timeMS - 100 + random.Int64N(3000),
		},
		TargetOrderID: random.Uint64N(24), TargetQuantity: random.Int64N(2), TimeoutMS: s.drawValue(0, 2000),
		FilterByAccount: random.IntN(2) == 0, FilterByInstrument: random.IntN(2) == 0,
		TradeOnly: random.IntN(2) == 0, Halted: random.IntN(4) == 0,
		Instrument: protocol.InstrumentID(s.drawID(2)), Asset: protocol.AssetID(s.drawID(3)), Amount: s.drawValue(1, 100_000),
		Account: s.drawAccount(trader), Destination: protocol.AccountID(s.drawID(TraderCount * AccountsPerTrader)),
	}
	switch share := random.IntN(10); {
	case share < 5:
		operation.Kind = protocol.OperationPlaceOrder
	case share < 8:
		operation.Kind = protocol.OperationCancelOrder + protocol.OperationKind(random.IntN(2))
	default:
		operation.Kind = protocol.OperationKind(1 + random.IntN(int(protocol.OperationSetHalt)))
	}
	if operation.Kind >= protocol.OperationAddKey {
		s.drawDefinitions(&operation)
	}
	return operation
}

// DrawRules2Operation returns a movement whose ID is often in use, a low limit or a control.
func (s OperationSource) DrawRules2Operation(trader protocol.TraderID) protocol.Operation {
	random := s.Random
	if random.IntN(3) == 0 {
		return s.DrawControl()
	}
	if random.IntN(3) == 0 {
		limit := protocol.Limit{Kind: protocol.LimitKind(1 + random.IntN(int(protocol.LimitHistoryRate))), Value: uint32(s.drawValue(0, 5))}
		return protocol.Operation{Kind: protocol.OperationSetLimit, Trader: protocol.TraderID(s.drawID(TraderCount)), Limit: limit}
	}
	return protocol.Operation{
		Kind: protocol.OperationTransfer + protocol.OperationKind(random.IntN(4)%3), Account: s.drawAccount(trader),
		Destination: protocol.AccountID(s.drawID(TraderCount*AccountsPerTrader + 4)), Asset: protocol.AssetID(s.drawID(2)),
		Amount: s.drawValue(1, 1), MovementID: random.Uint64N(8), Reference: []string{"", "invoice 7"}[random.IntN(2)],
	}
}

// DrawControl returns a control whose value matters to the orders of DrawOperation.
func (s OperationSource) DrawControl() protocol.Operation {
	random := s.Random
	switch random.IntN(12) {
	case 0:
		return protocol.Operation{Kind: protocol.OperationSetHaltAll, Halted: random.IntN(4) == 0}
	case 1, 2:
		return protocol.Operation{Kind: protocol.OperationSetSuspension, Trader: protocol.TraderID(s.drawID(TraderCount)), Suspended: random.IntN(4) == 0}
	case 3:
		return protocol.Operation{Kind: protocol.OperationCancelKeyReplacement}
	case 4:
		return protocol.Operation{Kind: protocol.OperationAddKey, Key: DeriveKey("spare", random.IntN(SpareKeyCount)).PublicKey(), ReadOnly: true}
	case 5, 6:
		return protocol.Operation{Kind: protocol.OperationSetMarket, Instrument: protocol.InstrumentID(random.IntN(2)), Setting: protocol.SettingBandPPM, Amount: 20_000}
	}
	setting := protocol.SettingKind(1 + random.IntN(int(protocol.SettingDelisted)))
	values := [...][2]int64{{}, {0, 100_000}, {0, 3}, {400, 2000}, {0, 50_000}, {1, 1000}, {90, 20}, {0, 1}}[setting]
	operation := protocol.Operation{
		Kind: protocol.OperationSetMarket, Instrument: protocol.InstrumentID(s.drawID(2)), Setting: setting, Amount: s.drawValue(values[0], values[1]),
	}
	if setting == protocol.SettingDelisted && random.IntN(4) == 0 {
		operation.Amount = 1
	}
	return operation
}

func (s OperationSource) drawDefinitions(operation *protocol.Operation) {
	if index := s.Random.IntN(SpareKeyCount + 1); index < SpareKeyCount {
		operation.Key = DeriveKey("spare", index).PublicKey()
	}
	symbol := fmt.Sprint("S", s.Random.IntN(4))
	operation.NewAsset = &protocol.Asset{Symbol: symbol, IssuerAccount: operation.Destination}
	operation.NewInstrument = &protocol.Instrument{
		Symbol: symbol, Base: protocol.AssetID(s.drawID(3)), Quote: operation.Asset,
		LotUnits: s.drawValue(1, 5), TickUnits: s.drawValue(1, 5), FeeRatePPM: s.Random.Uint32N(protocol.MaxFeeRatePPM),
	}
}

func (s OperationSource) drawAccount(trader protocol.TraderID) protocol.AccountID {
	return protocol.AccountID(int(trader)*AccountsPerTrader + s.drawID(AccountsPerTrader))
}

// drawID returns a value below count, or rarely one a little above.
func (s OperationSource) drawID(count int) int {
	if s.Random.IntN(16) == 0 {
		return count + s.Random.IntN(3)
	}
	return s.Random.IntN(count)
}

// drawValue returns a value in [first, first + count), or rarely an extreme one.
func (s OperationSource) drawValue(first, count int64) int64 {
	extremes := [...]int64{-1, 0, 1, InitialBalance / 150, InitialBalance, 1 << 32, 1<<32 + 1, 1 << 62, math.MaxInt64}
	if s.Random.IntN(16) == 0 {
		return extremes[s.Random.IntN(len(extremes))]
	}
	return first + s.Random.Int64N(count)
}
