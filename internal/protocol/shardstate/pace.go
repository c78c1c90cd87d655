package shardstate

import (
	"time"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// stepRowCount rows take about a millisecond to scan and hash.
	stepRowCount = 8192
	// pauseBudgetDivisor divides the snapshot interval to give the sum of a scan's pauses, so that they make no node skip a state.
	pauseBudgetDivisor = 6
)

// pacedVisitor counts only accounts and orders, which are nearly all rows of a large state.
type pacedVisitor struct {
	Visitor
	pacer         parallel.Pacer
	pauseBudget   time.Duration
	rowCount      int
	stepStartedAt time.Time
}

// PaceVisitor returns a Visitor that sleeps between steps of rows, for a periodic scan that must not delay batches.
func PaceVisitor(visitor Visitor, parameters *protocol.Parameters) Visitor {
	snapshotInterval := time.Duration(parameters.SnapshotIntervalBatches) * parameters.BatchInterval()
	return &pacedVisitor{Visitor: visitor, pauseBudget: snapshotInterval / pauseBudgetDivisor, stepStartedAt: time.Now()}
}

func (v *pacedVisitor) VisitAccount(account *Account) {
	v.countRow()
	v.Visitor.VisitAccount(account)
}

func (v *pacedVisitor) VisitOrder(trader protocol.TraderID, order *ledgerrpc.OpenOrder) {
	v.countRow()
	v.Visitor.VisitOrder(trader, order)
}

func (v *pacedVisitor) countRow() {
	v.rowCount++
	if v.rowCount%stepRowCount != 0 {
		return
	}
	pause := min(v.pacer.TakePause(time.Since(v.stepStartedAt)), v.pauseBudget)
	time.Sleep(pause)
	v.pauseBudget -= pause
	v.stepStartedAt = time.Now()
}
