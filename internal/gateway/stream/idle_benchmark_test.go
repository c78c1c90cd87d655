package stream

import (
	"testing"

	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// BenchmarkIdleStreams publishes empty 50 ms batches to 24,000 streams of twenty traders each, which opt in as the Go SDK does.
func BenchmarkIdleStreams(b *testing.B) {
	const streamCount, streamTraderCount = 24_000, 20
	h, ledger, genesis := sessiontest.NewHarness(b, streamCount), &fakeLedger{}, protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS = 50
	publisher := NewPublisher(h.Environment, protocoltest.NewNetwork(genesis), ledger, budget.NewScheduler(h.Environment), func(*ledgerclient.Batch) {})
	connections := make([]*sessiontest.Connection, streamCount)
	for index := range connections {
		request, traders := &kiwarav1.Subscribe{MaxIdleMs: 1400}, []*session.Trader(nil)
		for offset := range streamTraderCount {
			id := offset*streamCount + index
			request.Traders, traders = append(request.Traders, uint32(id)), append(traders, session.NewTrader(protocol.TraderID(id)))
		}
		var client *session.Session
		client, connections[index] = h.OpenSession(traders...)
		publisher.OpenStream(client, 1, request)
	}
	for b.Loop() {
		batch := &ledgerclient.Batch{Slices: [][]byte{protocol.AppendSliceHeader(nil)}}
		batch.Certificate.Header.Batch = ledger.Watermark() + 1
		ledger.batches = append(ledger.batches, batch)
		publisher.PublishBatches()
		h.RunFor(2 * nodetest.WorkDuration)
	}
	var frame kiwarav1.ServerFrame
	if err := frame.UnmarshalVT(connections[0].Frame); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(streamCount*(len(frame.Messages)-1))/float64(b.N), "frames/batch")
}
