package records

import "kiwara.example/kiwara/internal/protocol"

// rules1Codes has the closest code of rules 1 for each later one that an operation of rules 1 can get.
var rules1Codes = map[protocol.ResultCode]protocol.ResultCode{
	protocol.ResultPriceOutsideBand:   protocol.ResultInvalidPrice,
	protocol.ResultInstrumentDelisted: protocol.ResultInstrumentHalted,
	protocol.ResultTraderSuspended:    protocol.ResultNotAuthorized,
}

// downgradeRecord replaces the enum values that a client of release 0.2.0 cannot decode, and reports whether there were any.
func downgradeRecord(record *protocol.Record) (isChanged bool) {
	downgradeCode := func(code *protocol.ResultCode) {
		if *code >= protocol.ResultPriceOutsideBand {
			*code, isChanged = rules1Codes[*code], true
		}
	}
	switch {
	case record.Kind == protocol.RecordOutcome:
		for i := range record.Outcome.Results {
			downgradeCode(&record.Outcome.Results[i])
		}
	case record.Kind == protocol.RecordOrderRejected:
		downgradeCode(&record.Rejection.Code)
	case record.Kind == protocol.RecordOrderClosed && record.Closure.Reason > protocol.CloseDeadManSwitch:
		record.Closure.Reason, isChanged = protocol.CloseCancelled, true
	}
	return isChanged
}
