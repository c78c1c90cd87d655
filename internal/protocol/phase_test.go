package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
)

// The tests of the TypeScript SDK have the same values.
var sampleTransition = protocol.PhaseTransition{TimeMS: 1_800_000_000_000, Calendar: 200, Phase: protocol.PhaseClosed}

func TestPhaseOperationsFixture(t *testing.T) {
	operations := []protocol.Operation{
		{Kind: protocol.OperationSchedulePhase, Transition: &sampleTransition},
		{Kind: protocol.OperationSetMarket, Instrument: 7, Setting: protocol.SettingCalendar, Amount: 200},
		{Kind: protocol.OperationSetMarket, Instrument: protocol.NewestInstrument, Setting: protocol.SettingCallUntilMS, Amount: 1_800_000_000_000},
	}
	body := protocol.AppendBody(nil, operations...)
	fixture.CheckBytes(t, "body_phases", body)
	decoded, err := protocol.DecodeBody(nil, body)
	require.NoError(t, err)
	require.Equal(t, operations, decoded)
	for _, operation := range decoded {
		require.Equal(t, protocol.Rules5, operation.GetMinRules())
	}
}

// checkRecordFixture requires that record decodes in a section of kind, and has the bytes of the fixture name.
func checkRecordFixture(t *testing.T, name string, kind protocol.SectionKind, record protocol.Record) {
	var reader protocol.RecordReader
	reader.Reset(&protocol.Section{Kind: kind, Records: record.Append(nil)})
	require.True(t, reader.Next(), reader.Err())
	require.Equal(t, record, reader.Record)
	fixture.CheckBytes(t, name, record.Append(nil))
}

func TestPhaseRecordsFixtures(t *testing.T) {
	checkRecordFixture(t, "record_phase_scheduled", protocol.SectionTrader, protocol.Record{Kind: protocol.RecordPhaseScheduled, Transition: sampleTransition})
	end := protocol.CallEnd{Price: 10_050, Volume: 300, LotsBetweenTraders: 200, IsOfficialClose: true}
	checkRecordFixture(t, "record_call_ended", protocol.SectionInstrument, protocol.Record{Kind: protocol.RecordCallEnded, CallEnd: end})
	settings := protocol.MarketSettings{BandPPM: 100_000, HaltedByAll: true, PhaseSettings: protocol.PhaseSettings{
		MarketPhase: protocol.MarketPhase{Phase: protocol.PhaseCall, NextPhase: protocol.PhaseClosed, PhaseEndMS: 9000},
		Calendar:    200, CallUntilMS: 8000, ClosePrice: 10_050, CloseBatch: 7,
	}}
	checkRecordFixture(t, "record_phase_settings", protocol.SectionInstrument, protocol.Record{Kind: protocol.RecordSettingsChanged, Settings: settings})
}
