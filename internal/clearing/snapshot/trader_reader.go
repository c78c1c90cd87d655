package snapshot

import (
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// maxLockedItems bounds the holdings, order slots and used IDs that a reader takes from a live trader, for which a batch may wait.
const maxLockedItems = 1024

// traderReader reads one trader of a snapshot after another. It leaves no copy of a small trader that no batch has changed.
type traderReader struct {
	snapshot  *Snapshot
	temporary traderSnapshot
}

// readTrader passes read a trader that is valid only during the call. read must not block.
func (r *traderReader) readTrader(id protocol.TraderID, read func(*traderSnapshot)) {
	if !r.readLiveTrader(id, read) {
		read(r.snapshot.copyTrader(id))
	}
}

func (r *traderReader) readLiveTrader(id protocol.TraderID, read func(*traderSnapshot)) (isRead bool) {
	slot, live := r.snapshot.getSlot(id), &r.snapshot.liveTraders[id]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.copied.Load() != nil || countItems(live) > maxLockedItems {
		return false
	}
	r.temporary.copyFrom(live)
	read(&r.temporary)
	return true
}

func countItems(live *portfolio.Trader) int {
	count := len(live.Balances.Holdings) + live.Orders.Slots.GetLength()
	for _, log := range live.IDLogs {
		entries := log.GetEntries()
		count += entries.GetLength()
	}
	return count
}
