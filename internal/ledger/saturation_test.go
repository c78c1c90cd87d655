package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const slowReadTime = 20 * time.Millisecond

// slowQueueEnvironment makes each of its queues run one item of work per delay, unless that is 0.
type slowQueueEnvironment struct {
	*nodetest.Environment
	delay *time.Duration
}

func (e slowQueueEnvironment) NewQueue() node.Queue { return &slowQueue{slowQueueEnvironment: e} }

type slowQueue struct {
	slowQueueEnvironment
	idleAt time.Duration
}

func (q *slowQueue) Run(work, done func()) {
	if *q.delay == 0 {
		q.Environment.Run(work, done)
		return
	}
	q.idleAt = max(q.idleAt, q.Now()) + *q.delay
	q.After(q.idleAt-q.Now(), func() { q.Environment.Run(work, done) })
}

func newSlowHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.settleBatches(5, promptTimeout)
	h.queueDelay = slowReadTime
	return h
}

func newShardQuery(shard int, client ledgerrpc.ClientID) ledgerclient.HistoryQuery {
	return ledgerclient.HistoryQuery{AllTraders: true, AllInstruments: true, Shards: []int{shard}, FirstBatch: 1, LastBatch: 5, Client: client}
}

// startReaders starts clients that each repeat a read of one shard as soon as it ends, and returns their count of answers.
func (h *harness) startReaders(clientCount int) (answerCount *int) {
	answerCount = new(int)
	for index := range clientCount {
		var repeatRead func()
		repeatRead = func() {
			h.client.Reader.ReadHistory(newShardQuery(index%h.Network.Parameters.ShardCount, ledgerrpc.GetTraderClient(protocol.TraderID(index))), func(_ ledgerclient.HistoryPage, err error) {
				if err == nil {
					*answerCount++
				}
				repeatRead()
			})
		}
		repeatRead()
	}
	return answerCount
}

func TestSaturatedLedgerSpendsItsTimeOnAwaitedAnswers(t *testing.T) {
	const duration = 5 * time.Second
	// With the larger count, a read that waits for all others exceeds its timeout.
	for _, clientCount := range []int{200, 1600} {
		h := newSlowHarness(t)
		answerCount := h.startReaders(clientCount)
		h.RunFor(duration)
		*answerCount = 0
		h.RunFor(duration)
		capacity := len(h.nodes) * int(duration/(slowReadTime+nodetest.WorkDuration))
		t.Logf("%d clients got %d answers, at a capacity of %d", clientCount, *answerCount, capacity)
		require.Greater(t, *answerCount, capacity*9/10, "%d clients", clientCount)
	}
}

func TestSettlementReadDoesNotWaitBehindQueries(t *testing.T) {
	h := newSlowHarness(t)
	h.startReaders(400)
	h.RunFor(time.Second)
	query, startTime := newShardQuery(0, ledgerrpc.GatewayClient), h.Now()
	query.IsBackground, query.IsSettlement = true, true
	const pageCount = 3
	for range pageCount {
		_, err := awaitRead(h, func(done func(ledgerclient.HistoryPage, error)) { h.client.Reader.ReadHistory(query, done) })
		require.NoError(t, err)
	}
	require.Less(t, h.Now()-startTime, pageCount*2*slowReadTime)
}

func TestBusyReplicasAnswerForOneThatHasGoneSilent(t *testing.T) {
	h := newSlowHarness(t)
	h.startReaders(40)
	h.RunFor(time.Second)
	const client = ledgerrpc.GatewayClient
	var silent node.ID
	h.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == ledgerrpc.KindQuery && silent == (node.ID{}) {
			silent = packet.To
		}
		return packet.From != silent
	}
	startTime := h.Now()
	_, err := awaitRead(h, func(done func(ledgerclient.HistoryPage, error)) {
		h.client.Reader.ReadHistory(newShardQuery(0, client), done)
	})
	require.NoError(t, err)
	require.Less(t, h.Now()-startTime, 600*time.Millisecond)
}
