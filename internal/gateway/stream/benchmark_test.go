package stream

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/protocol"
)

// BenchmarkMarketBatch encodes one batch for 4,000 anonymous streams of ten instruments each.
func BenchmarkMarketBatch(b *testing.B) {
	const streamCount, streamInstrumentCount, marketCount, levelCount, signerCount = 4000, 10, 3000, 10, 5
	random, sessions := rand.New(rand.NewPCG(1, 1)), sessiontest.NewHarness(b, streamCount)
	market := protocol.Record{Kind: protocol.RecordMarketData, MarketData: protocol.MarketData{Price: 10_000, Volume: 100}}
	for index := range int64(levelCount) {
		market.MarketData.Bids = append(market.MarketData.Bids, protocol.Level{Price: 10_000 - index, Quantity: 1000})
	}
	slice := protocol.AppendSliceHeader(nil)
	for instrument := range uint32(marketCount) {
		slice = protocol.AppendSection(slice, protocol.SectionInstrument, instrument, bytes.Repeat(market.Append(nil), random.IntN(2)))
	}
	batch := &ledgerclient.Batch{Slices: [][]byte{slice}, Certificate: protocol.ResultCertificate{Signatures: make(protocol.Signatures, signerCount)}}
	batch.Certificate.Header.Batch = 1
	streams := make([]*stream, streamCount)
	for index := range streams {
		instruments := make([]uint32, streamInstrumentCount)
		for i := range instruments {
			instruments[i] = random.Uint32N(marketCount)
		}
		client, _ := sessions.OpenSession()
		streams[index] = &stream{
			selection: records.Selection{Instruments: records.SortIDs[protocol.InstrumentID](instruments)},
			session:   client, party: client.GetParty(), needsCertificates: true, liveCost: time.Duration(random.IntN(int(frameCost))),
		}
	}
	deliveries := make([]delivery, streamCount)
	for b.Loop() {
		var recent window
		recent.addBatch(batch)
		for index, current := range streams {
			deliveries[index] = delivery{stream: current, batches: recent.batches, dueBatch: progressIntervalBatches, cost: current.liveCost}
		}
		if err := encodeDeliveries(deliveries, maxAnonymousCost, 1); err != nil {
			b.Fatal(err)
		}
	}
}
