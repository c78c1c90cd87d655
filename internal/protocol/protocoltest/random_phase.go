package protocoltest

import "kiwara.example/kiwara/internal/protocol"

// drawPhaseOperations returns operations of the administrator that start and end phases within a few batches of timeMS.
func (s OperationSource) drawPhaseOperations(timeMS int64) []protocol.Operation {
	random := s.Random
	setting := protocol.Operation{Kind: protocol.OperationSetMarket, Instrument: protocol.InstrumentID(s.drawID(2)), Setting: protocol.SettingCalendar, Amount: s.drawValue(0, 3)}
	if random.IntN(3) == 0 {
		setting.Setting, setting.Amount = protocol.SettingCallUntilMS, s.drawValue(timeMS-200, 1500)
	}
	if random.IntN(8) == 0 {
		listing := protocol.Operation{Kind: protocol.OperationListInstrument}
		s.drawDefinitions(&listing)
		setting.Instrument = protocol.NewestInstrument
		return [][]protocol.Operation{{listing, setting}, {setting}}[random.IntN(2)]
	}
	operations, calendar := []protocol.Operation{setting}, uint8(random.IntN(3))
	for _, phase := range [...]protocol.Phase{protocol.Phase(random.IntN(3)), protocol.Phase(random.IntN(3)), protocol.PhaseContinuous} {
		timeMS += random.Int64N(900) - 100
		transition := &protocol.PhaseTransition{Calendar: calendar, TimeMS: timeMS, Phase: phase}
		operations = append(operations, protocol.Operation{Kind: protocol.OperationSchedulePhase, Transition: transition})
	}
	return operations
}
