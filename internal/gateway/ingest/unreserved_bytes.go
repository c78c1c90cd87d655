package ingest

import "kiwara.example/kiwara/internal/protocol"

// guaranteedBytesDivisor divides the unreserved bytes to give the part that is divided equally between the traders.
const guaranteedBytesDivisor = 4

// unreservedBytes counts one batch's reveals that the gateway cannot match with a commitment. Those
// may be a failover's or may open nothing, and the gateway cannot tell which.
type unreservedBytes struct {
	// guaranteed and shared are the sums of traders.
	guaranteed, shared int
	traders            map[protocol.TraderID]traderBytes
}

type traderBytes struct{ guaranteed, shared int }

type unreservedLimits struct {
	// capacity is for all traders, of which traderCount may send reveals.
	capacity, traderCount int
}

func (u *unreservedBytes) countBytes(trader protocol.TraderID) int {
	return u.traders[trader].guaranteed + u.traders[trader].shared
}

// tryTake takes size bytes from the trader's equal part, which no other trader can use up, or else from the
// rest, of which it may have as many as are still free. One that fails over brings a whole batch of reveals.
func (u *unreservedBytes) tryTake(trader protocol.TraderID, size int, limits unreservedLimits) bool {
	used, guaranteedCapacity := u.traders[trader], limits.capacity/guaranteedBytesDivisor
	switch {
	case used.guaranteed+size <= guaranteedCapacity/max(limits.traderCount, 1) && u.guaranteed+size <= guaranteedCapacity:
		used.guaranteed += size
		u.guaranteed += size
	case used.shared+size <= limits.capacity-guaranteedCapacity-u.shared:
		used.shared += size
		u.shared += size
	default:
		return false
	}
	if u.traders == nil {
		u.traders = map[protocol.TraderID]traderBytes{}
	}
	u.traders[trader] = used
	return true
}
