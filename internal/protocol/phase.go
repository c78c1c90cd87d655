package protocol

import (
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// Limits on calendars.
const (
	MaxCalendars = math.MaxUint8
	// MaxCalendarTransitions bounds the transitions that one calendar has yet to apply.
	MaxCalendarTransitions = 256
	// MaxPhaseTimeMS is the end of the year 9999.
	MaxPhaseTimeMS = 253_402_300_799_999
)

// NewestInstrument names, in an OperationSetMarket from rules 5 on, the result of its batch's latest OperationListInstrument.
// A market can thereby get its opening call or reference before it accepts any order.
const NewestInstrument InstrumentID = math.MaxUint32

// Phase says whether and when a market holds auctions. Phases exist from rules 5 on.
type Phase uint8

// The phases. docs/market-rules.md defines them.
const (
	PhaseContinuous Phase = iota
	PhaseCall
	PhaseClosed
)

var phaseNames = []string{PhaseContinuous: "continuous", PhaseCall: "call", PhaseClosed: "closed"}

func (p Phase) String() string { return formatEnum(p, phaseNames) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Phase) UnmarshalText(text []byte) error {
	index := slices.Index(phaseNames, string(text))
	if index < 0 {
		return fmt.Errorf("phase is %.64q, expected one of %q", text, phaseNames)
	}
	*p = Phase(index)
	return nil
}

// ReadPhase reads one byte.
func ReadPhase(decoder *codec.Decoder) Phase { return readEnum[Phase](decoder, "phase", phaseNames) }

// PhaseTransition starts Phase at TimeMS, in the markets that follow Calendar.
type PhaseTransition struct {
	TimeMS   int64
	Calendar uint8
	Phase    Phase
}

// Append appends the canonical bytes of t.
func (t *PhaseTransition) Append(buffer []byte) []byte {
	return append(appendUvarint(append(buffer, t.Calendar), t.TimeMS), byte(t.Phase))
}

// ReadPhaseTransition reads what PhaseTransition.Append wrote.
func ReadPhaseTransition(decoder *codec.Decoder) PhaseTransition {
	return PhaseTransition{Calendar: decoder.Uint8(), TimeMS: int64(decoder.Uvarint()), Phase: ReadPhase(decoder)}
}

// MarketPhase is an instrument's phase, and its scheduled end.
type MarketPhase struct {
	Phase Phase
	// NextPhase follows at PhaseEndMS. Both are 0 if no end is scheduled.
	NextPhase  Phase
	PhaseEndMS int64
}

// PhaseSettings is the part of MarketSettings that rules 5 add.
type PhaseSettings struct {
	MarketPhase
	// Calendar is 0 for none. Before CallUntilMS, the market is in a call whatever its calendar says.
	Calendar    uint8
	CallUntilMS int64
	// ClosePrice is the latest official close, which CloseBatch set. Both are 0 if there is none.
	ClosePrice int64
	CloseBatch uint64
}

func (s *PhaseSettings) appendFields(buffer []byte) []byte {
	buffer = appendUvarint(append(buffer, byte(s.Phase), byte(s.NextPhase)), s.PhaseEndMS)
	buffer = appendUvarint(append(buffer, s.Calendar), s.CallUntilMS)
	return appendUvarint(appendUvarint(buffer, s.ClosePrice), s.CloseBatch)
}

func readPhaseSettings(decoder *codec.Decoder) PhaseSettings {
	phase := MarketPhase{ReadPhase(decoder), ReadPhase(decoder), int64(decoder.Uvarint())}
	settings := PhaseSettings{phase, decoder.Uint8(), int64(decoder.Uvarint()), int64(decoder.Uvarint()), decoder.Uvarint()}
	if settings == (PhaseSettings{}) {
		decoder.Failf("the phase settings are flagged but zero")
	}
	return settings
}

// CallEnd describes the auction that ended a call.
type CallEnd struct {
	// Price is 0 if Volume is.
	Price, Volume int64
	// LotsBetweenTraders is the part of Volume that is not a trader's cross with itself.
	LotsBetweenTraders int64
	// IsOfficialClose is set if that is positive, Price is in the band, and PhaseClosed follows the call.
	IsOfficialClose bool
}

// Append appends the canonical bytes of c.
func (c *CallEnd) Append(buffer []byte) []byte {
	return codec.AppendBool(appendUvarint(appendUvarint(appendUvarint(buffer, c.Price), c.Volume), c.LotsBetweenTraders), c.IsOfficialClose)
}

func readCallEnd(decoder *codec.Decoder) CallEnd {
	return CallEnd{int64(decoder.Uvarint()), int64(decoder.Uvarint()), int64(decoder.Uvarint()), decoder.Bool()}
}
