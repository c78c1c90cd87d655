package trading

import (
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/protocol"
)

// planBarredAccounts makes participants of the owners of State.BarredAccounts.
func (s *Step) planBarredAccounts() {
	s.barredFilters = nil
	if len(s.BarredAccounts) == 0 {
		return
	}
	instrumentsByBase := map[protocol.AssetID][]protocol.InstrumentID{}
	for id := range protocol.InstrumentID(len(s.Instruments)) {
		if instrument := &s.Instruments[id]; instrument.IsRestricted {
			instrumentsByBase[instrument.Base] = append(instrumentsByBase[instrument.Base], id)
		}
	}
	s.barredFilters = map[protocol.TraderID][]portfolio.OrderFilter{}
	for _, barred := range s.BarredAccounts {
		owner, account := s.Owners[barred.Account], uint32(barred.Account)
		if barred.Asset == state.AnyAsset {
			s.barredFilters[owner] = append(s.barredFilters[owner], portfolio.AnyInstrument|portfolio.NewOrderFilter(account, 0))
		}
		for _, id := range instrumentsByBase[barred.Asset] {
			s.barredFilters[owner] = append(s.barredFilters[owner], portfolio.NewOrderFilter(account, id))
		}
		s.DueTimes.SetTime(owner, 0)
	}
}

// isUnlisted reports whether debit credits a restricted asset to an account that may not receive it.
func (s *Step) isUnlisted(debit *protocol.Movement) bool {
	return s.Assets[debit.Asset].Restricted && debit.Kind != protocol.MovementRedemption &&
		!s.GetAccountControls(debit.Counterparty).IsHolder(debit.Counterparty, debit.Asset)
}
