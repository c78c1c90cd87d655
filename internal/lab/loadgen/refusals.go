package loadgen

import (
	"errors"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/protocol"
)

// refusalBuffer joins the operations that the SDK refused to one sender into one record per trader.
// A record each would cost more than sending them, and make the sender fall behind in an overload.
type refusalBuffer struct {
	generator *Generator
	groups    []refusalGroup
	// indexes has each trader's last element of groups.
	indexes        map[protocol.TraderID]int
	operationCount int
}

type refusalGroup struct {
	trader     protocol.TraderID
	err        error
	body       []byte
	intendedAt []time.Duration
}

func (g *Generator) newRefusalBuffer() *refusalBuffer {
	return &refusalBuffer{generator: g, indexes: map[protocol.TraderID]int{}}
}

func (b *refusalBuffer) addRefusal(arrival workload.Arrival, operation protocol.Operation, err error) {
	index, isFound := b.indexes[arrival.Trader]
	if !isFound || !errors.Is(err, b.groups[index].err) {
		index, b.groups = len(b.groups), slices.Grow(b.groups, 1)[:len(b.groups)+1]
		reused := &b.groups[index]
		b.indexes[arrival.Trader], *reused = index, refusalGroup{arrival.Trader, err, protocol.AppendBody(reused.body[:0]), reused.intendedAt[:0]}
	}
	group := &b.groups[index]
	group.body, group.intendedAt = operation.Append(group.body), append(group.intendedAt, arrival.At)
	if b.operationCount++; b.operationCount == protocol.MaxBodyOperations {
		b.recordRefusals()
	}
}

func (b *refusalBuffer) recordRefusals() {
	g := b.generator
	for _, group := range b.groups {
		record := history.ConvertRefusal(g.traders[group.trader].connection.index, group.trader, group.err, g.getClock().Elapsed())
		record.Body, record.IntendedAt = group.body, group.intendedAt
		g.recorder.addRecord(record.Append)
		g.pendingCount.Add(-int64(len(group.intendedAt)))
	}
	clear(b.indexes)
	b.groups, b.operationCount = b.groups[:0], 0
}
