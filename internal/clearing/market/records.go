package market

import "kiwara.example/kiwara/internal/protocol"

// Records holds an instrument's last market data since rules 2, and the last with a volume. No rule reads them;
// they are part of the shard state that matchers certify.
type Records struct{ Latest, Auction Record }

// Record is an encoded protocol.MarketData, or zero.
type Record struct {
	Batch   uint64
	Payload []byte
}

// IsCrossed reports whether the best bid is at or above the best ask.
func (r Record) IsCrossed() bool {
	bestAsk := protocol.ReadBestPrice(r.Payload, protocol.SideSell)
	return bestAsk != 0 && protocol.ReadBestPrice(r.Payload, protocol.SideBuy) >= bestAsk
}
