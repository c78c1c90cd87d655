package state

import "kiwara.example/kiwara/internal/protocol"

// FeeTier repeats two limits of a trader for the auctions, which then read no trader.
type FeeTier struct{ DiscountPPM, MakerDiscountPPM uint32 }

// GetFeeTier returns the zero value for a trader without a tier.
func (s *State) GetFeeTier(id protocol.TraderID) FeeTier {
	if int(id) >= len(s.feeTiers) {
		return FeeTier{}
	}
	return s.feeTiers[id]
}

// MayHaveFeeTiers is false if no trader has had a tier since s was created or restored.
func (s *State) MayHaveFeeTiers() bool { return len(s.feeTiers) > 0 }

func (s *State) updateFeeTier(id protocol.TraderID) {
	limits := &s.Traders[id].Limits
	if tier := (FeeTier{limits[protocol.LimitFeeDiscountPPM], limits[protocol.LimitMakerDiscountPPM]}); tier != s.GetFeeTier(id) {
		s.feeTiers = append(s.feeTiers, make([]FeeTier, max(0, int(id)+1-len(s.feeTiers)))...)
		s.feeTiers[id] = tier
	}
}
