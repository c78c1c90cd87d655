package protocol

import (
	"math/rand/v2"
	"testing"
)

func BenchmarkReadRecords(b *testing.B) {
	const recordCount = 50_000
	random, section := rand.New(rand.NewPCG(1, 0)), Section{Kind: SectionTrader}
	draw := func(maxBits int) int64 { return random.Int64N(2 << random.IntN(maxBits)) }
	for range recordCount {
		id, account, instrument := uint64(draw(24)), AccountID(draw(21)), InstrumentID(draw(12))
		section.Records = []Record{
			{Kind: RecordOrderOpened, Order: Order{ClientOrderID: id, Account: account, Instrument: instrument, Price: 10_000, Quantity: draw(8)}},
			{Kind: RecordFill, Fill: Fill{ClientOrderID: id, Account: account, Instrument: instrument, Price: 10_000, Quantity: draw(8), Fee: draw(12)}},
			{Kind: RecordOrderClosed, Closure: OrderClosure{id, CloseCancelled, draw(8)}},
			{Kind: RecordPosting, Posting: Posting{account, AssetID(instrument), draw(24), 1 << 40}},
			{Kind: RecordOutcome, Outcome: Outcome{Nonce: 1 << 60, Status: OutcomeApplied, Results: make([]ResultCode, draw(5))}},
		}[random.IntN(5)].Append(section.Records)
	}
	var reader RecordReader
	for b.Loop() {
		readCount := 0
		for reader.Reset(&section); reader.Next(); {
			readCount++
		}
		if readCount != recordCount {
			b.Fatal(reader.Err())
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
}
