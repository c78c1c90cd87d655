package protocoltest

import "kiwara.example/kiwara/internal/protocol"

// callEndStepMS is the distance between the ends of random calls, so that random orders often name one.
const callEndStepMS = 600

// DrawCallOperations returns call orders. For the administrator, it starts a call or moves its end instead.
func (s OperationSource) DrawCallOperations(trader protocol.TraderID, timeMS int64) (operations []protocol.Operation) {
	drawEnd := func() int64 { return (timeMS/callEndStepMS + s.Random.Int64N(3)) * callEndStepMS }
	if trader == 0 {
		instrument := protocol.InstrumentID(s.drawID(2))
		return []protocol.Operation{{Kind: protocol.OperationSetMarket, Instrument: instrument, Setting: protocol.SettingCallUntilMS, Amount: drawEnd()}}
	}
	for range 1 + s.Random.IntN(4) {
		operation := s.drawOrderOperation(trader, timeMS)
		operation.Order.TimeInForce, operation.Order.ExpiryMS = protocol.GoodTillTime, protocol.ComputeCallExpiry(drawEnd())
		operations = append(operations, operation)
	}
	return operations
}
