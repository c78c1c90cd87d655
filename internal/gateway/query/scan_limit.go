package query

import (
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// maxRunningScans keeps the ledger's queues shorter than the timeout of a query. Beyond that timeout,
// the ledger reads pages that have already failed, and their repetitions make every other page fail too.
const maxRunningScans = 8

// scanLimiter runs the reads of long ranges of history in the order of their arrival, maxRunningScans at a
// time. The budget bounds each owner's waiting reads.
type scanLimiter struct {
	runningCount int
	waiting      []func()
}

// readHistoryPage is ledgerclient.Reader.ReadHistory within the scanLimiter.
func (s *Service) readHistoryPage(history ledgerclient.HistoryQuery, done func(ledgerclient.HistoryPage, error)) {
	if history.LastBatch < history.FirstBatch+ledgerrpc.RecentHistoryBatches {
		s.ledger.ReadHistory(history, done)
		return
	}
	s.scans.waiting = append(s.scans.waiting, func() {
		s.ledger.ReadHistory(history, func(page ledgerclient.HistoryPage, err error) {
			s.scans.runningCount--
			s.scans.startWaiting()
			done(page, err)
		})
	})
	s.scans.startWaiting()
}

func (l *scanLimiter) startWaiting() {
	for l.runningCount < maxRunningScans && len(l.waiting) > 0 {
		start := l.waiting[0]
		l.waiting = l.waiting[1:]
		l.runningCount++
		start()
	}
}
