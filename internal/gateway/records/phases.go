package records

import (
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func convertPhase(phase *protocol.MarketPhase) *kiwarav1.MarketPhase {
	return &kiwarav1.MarketPhase{Phase: kiwarav1.Phase(phase.Phase), EndMs: phase.PhaseEndMS, Next: kiwarav1.Phase(phase.NextPhase)}
}

func convertCallEnd(end *protocol.CallEnd) *kiwarav1.CallEnd {
	return &kiwarav1.CallEnd{Price: end.Price, Volume: end.Volume, LotsBetweenTraders: end.LotsBetweenTraders, OfficialClose: end.IsOfficialClose}
}

func convertTransition(transition *protocol.PhaseTransition) *kiwarav1.PhaseTransition {
	return &kiwarav1.PhaseTransition{Calendar: uint32(transition.Calendar), TimeMs: transition.TimeMS, Phase: kiwarav1.Phase(transition.Phase)}
}
