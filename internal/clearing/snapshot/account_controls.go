package snapshot

import (
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

func appendControls(buffer []byte, controls *protocol.AccountControls) []byte {
	if buffer = codec.AppendBool(buffer, controls != nil); controls == nil {
		return buffer
	}
	return controls.Append(buffer)
}

func (r *restorer) readControls(id protocol.TraderID) {
	if r.decoder.Bool() {
		r.SetControls(id, protocol.ReadAccountControls(r.decoder))
	}
}

// countHolders checks the references of the account controls, and must follow checkReferences.
func (r *restorer) countHolders() {
	for _, barred := range r.BarredAccounts {
		if !r.HasAccount(barred.Account) {
			r.decoder.Failf("barred account %d does not exist", barred.Account)
		}
	}
	for id, controls := range r.ControlsByTrader {
		for _, holder := range controls.Holders {
			if r.decoder.Err() != nil || !r.IsOwner(id, holder.Account) || uint64(holder.Asset) >= uint64(len(r.Assets)) {
				r.decoder.Failf("the allowlist entry of account %d in asset %d is not trader %d's, or has no asset", holder.Account, holder.Asset, id)
				return
			}
			r.HolderCounts[r.GetIssuer(holder.Asset)]++
		}
	}
}
