package state

import (
	"math"

	"kiwara.example/kiwara/internal/protocol"
)

// AnyAsset is the Asset of an element of State.BarredAccounts that stands for every market.
const AnyAsset protocol.AssetID = math.MaxUint32

// SetControls replaces the account controls of id. It must not be called in step 1.
func (s *State) SetControls(id protocol.TraderID, controls *protocol.AccountControls) {
	s.GetWritableTrader(id).ReplaceLimitState().Controls = controls
	s.ControlsByTrader[id] = controls
	if controls == nil {
		delete(s.ControlsByTrader, id)
	}
}

// GetAccountControls returns the controls of the owner of account, which must exist. Step 1 may call it for any trader.
func (s *State) GetAccountControls(account protocol.AccountID) *protocol.AccountControls {
	return s.ControlsByTrader[s.Owners[account]]
}

// GetIssuer returns the owner of the issuer account of asset.
func (s *State) GetIssuer(asset protocol.AssetID) protocol.TraderID {
	return s.Owners[s.Assets[asset].IssuerAccount]
}

// ApplyAccountStatus sets the flags of an account in batch.
func (s *State) ApplyAccountStatus(batch uint64, status protocol.AccountStatus) {
	s.SetControls(s.Owners[status.Account], s.GetAccountControls(status.Account).ApplyStatus(batch, status))
}

// ApplyHolderChange takes an addition that the allowlist lacks, or a removal that it has.
func (s *State) ApplyHolderChange(batch uint64, change protocol.HolderChange) {
	s.SetControls(s.Owners[change.Account], s.GetAccountControls(change.Account).ApplyHolderChange(batch, change))
	if change.Allowed {
		s.HolderCounts[s.GetIssuer(change.Asset)]++
	} else {
		s.HolderCounts[s.GetIssuer(change.Asset)]--
	}
}
