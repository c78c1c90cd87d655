package model

import "kiwara.example/kiwara/internal/protocol"

// allocationIndex finds the assets that the genesis may give to an account, so that a read need not test every allocation.
type allocationIndex struct {
	// byResidue is keyed by stride, and then by the remainder of the accounts.
	byResidue map[uint64]map[uint64][]protocol.Allocation
	byIssuer  map[protocol.AccountID][]protocol.AssetID
}

func newAllocationIndex(genesis *protocol.Genesis) allocationIndex {
	index := allocationIndex{map[uint64]map[uint64][]protocol.Allocation{}, map[protocol.AccountID][]protocol.AssetID{}}
	for _, allocation := range genesis.Allocations {
		stride := max(uint64(allocation.AccountStride), 1)
		if index.byResidue[stride] == nil {
			index.byResidue[stride] = map[uint64][]protocol.Allocation{}
		}
		residue := uint64(allocation.FirstAccount) % stride
		index.byResidue[stride][residue] = append(index.byResidue[stride][residue], allocation)
	}
	for id, definition := range genesis.Assets {
		index.byIssuer[definition.IssuerAccount] = append(index.byIssuer[definition.IssuerAccount], protocol.AssetID(id))
	}
	return index
}

// listAssets may repeat an asset.
func (x allocationIndex) listAssets(account protocol.AccountID) (assets []protocol.AssetID) {
	for stride, byResidue := range x.byResidue {
		for _, allocation := range byResidue[uint64(account)%stride] {
			if !includesAccount(&allocation, account) {
				continue
			}
			for offset := range allocation.AssetCount {
				assets = append(assets, allocation.FirstAsset+protocol.AssetID(offset))
			}
		}
	}
	return append(assets, x.byIssuer[account]...)
}
