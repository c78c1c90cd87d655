package auction

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// Claim is one order of the (price, batch) group that cannot fill completely.
type Claim struct {
	Account uint64
	// Quantity is the order's open quantity. AllocateProRata replaces it with the allocated quantity.
	Quantity int64
	// Index is unique within the group, and lower for the earlier of two orders of one account.
	Index int
}

// DeriveSeed returns the value that determines the rounding of one side's pro rata allocation.
func DeriveSeed(inputDigest [sha256.Size]byte, instrument protocol.InstrumentID, side protocol.Side) uint64 {
	var preimage [sha256.Size + 5]byte
	copy(preimage[:], inputDigest[:])
	binary.BigEndian.PutUint32(preimage[sha256.Size:], uint32(instrument))
	preimage[sha256.Size+4] = byte(side)
	digest := sha256.Sum256(preimage[:])
	return binary.BigEndian.Uint64(digest[:])
}

// AllocateProRata divides availableLots among claims by systematic sampling over the accounts, which is exact pro
// rata in expectation. It sorts claims by (Account, Index) and overwrites each Quantity with its allocation, which
// may be 0. The claims' total quantity must be positive and at least availableLots.
func AllocateProRata(claims []Claim, availableLots int64, seed uint64) {
	slices.SortFunc(claims, func(a, b Claim) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Index, b.Index))
	})
	var total uint64
	for _, claim := range claims {
		total += uint64(claim.Quantity)
	}
	offset := seed % total

	var cumulative uint64
	var allocated int64
	for start, end := 0, 0; start < len(claims); start = end {
		for ; end < len(claims) && claims[end].Account == claims[start].Account; end++ {
			cumulative += uint64(claims[end].Quantity)
		}
		high, low := bits.Mul64(cumulative, uint64(availableLots))
		low, carry := bits.Add64(low, offset, 0)
		cumulativeShare, _ := bits.Div64(high+carry, low, total)
		for index := start; index < end; index++ {
			claims[index].Quantity = min(claims[index].Quantity, int64(cumulativeShare)-allocated)
			allocated += claims[index].Quantity
		}
	}
}
