package verdict

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// clientOrder finds the candidates that would take effect after a later envelope of their client. That happens if
// one gateway forwards the later envelope without the earlier one, and another gateway has a copy of the earlier one.
type clientOrder struct {
	table *nonceTable
	batch uint64
	// highestNonces is nil or has, by client ID, the highest admitted nonces of trader, as far as they exceed its first candidate's.
	trader        protocol.TraderID
	highestNonces map[uint32]uint64
}

// isOvertaken takes candidates in increasing (trader, nonce) order. It reads a trader's entries at most once.
func (o *clientOrder) isOvertaken(current *candidate) bool {
	if current.clientID == 0 || int(current.trader) >= len(o.table.highestNonces) || current.nonce >= o.table.getHighestNonce(current.trader) {
		return false
	}
	if o.highestNonces == nil || o.trader != current.trader {
		o.trader, o.highestNonces = current.trader, o.collectHighestNonces(current.trader, current.nonce)
	}
	return current.nonce < o.highestNonces[current.clientID]
}

// collectHighestNonces ignores the entries below minNonce.
func (o *clientOrder) collectHighestNonces(trader protocol.TraderID, minNonce uint64) map[uint32]uint64 {
	nonces := map[uint32]uint64{}
	for _, run := range slices.Backward(o.table.runs) {
		start := run.skipEntries(run.findGroupStart(trader), func(e *nonceEntry) bool { return e.compare(trader, minNonce) < 0 })
		for i := start; i < len(run.entries) && run.entries[i].trader == trader; i++ {
			if entry := &run.entries[i]; entry.clientID != 0 && run.batch+uint64(entry.clientLifetime) >= o.batch {
				nonces[entry.clientID] = max(nonces[entry.clientID], entry.nonce)
			}
		}
		if !run.mayBeEarlier(start, trader, minNonce) {
			break
		}
	}
	return nonces
}
