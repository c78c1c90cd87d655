package loadgen

import (
	"encoding/binary"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"kiwara.example/kiwara/internal/lab/history"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// maxDigestedUpdates bounds a marketDigester to about 20 MB, which is several batches of every instrument.
const maxDigestedUpdates = 1 << 16

// marketsPath has the field numbers of ServerFrame.messages, ServerMessage.settled_batch and SettledBatch.markets.
var marketsPath = []protowire.Number{1, 8, 4}

// marketDigester replaces the MarketData of the subscribers' frames with its digest, before the SDK decodes them. It decodes
// equal bytes once, because thousands of subscribers in one process would otherwise take more CPU time than the exchange.
// It is safe for concurrent use.
type marketDigester struct {
	mutex sync.RWMutex
	// digested maps an encoded MarketUpdate to the one whose data has only a price, which is the digest.
	digested map[string][]byte
}

// interceptFrames is a clientconn.Interceptor.
func (d *marketDigester) interceptFrames(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
	// typicalFrameBytes holds a certificate and ten digests.
	const typicalFrameBytes = 1 << 10
	return send, func(frame []byte) { deliver(d.appendDigested(make([]byte, 0, typicalFrameBytes), frame, marketsPath)) }
}

// appendDigested appends message, in which path leads to the updates. It copies what is malformed, for the SDK to reject.
func (d *marketDigester) appendDigested(buffer, message []byte, path []protowire.Number) []byte {
	if len(path) == 0 {
		return append(buffer, d.digestUpdate(message)...)
	}
	for len(message) > 0 {
		number, wireType, length := protowire.ConsumeField(message)
		if length < 0 {
			return append(buffer, message...)
		}
		field := message[:length]
		message = message[length:]
		if number != path[0] || wireType != protowire.BytesType {
			buffer = append(buffer, field...)
			continue
		}
		_, _, tagBytes := protowire.ConsumeTag(field)
		content, _ := protowire.ConsumeBytes(field[tagBytes:])
		buffer = append(buffer, field[:tagBytes]...)
		start := len(buffer)
		buffer = d.appendDigested(buffer, content, path[1:])
		var lengthPrefix [binary.MaxVarintLen64]byte
		buffer = slices.Insert(buffer, start, protowire.AppendVarint(lengthPrefix[:0], uint64(len(buffer)-start))...)
	}
	return buffer
}

func (d *marketDigester) digestUpdate(encoded []byte) []byte {
	d.mutex.RLock()
	digested, isFound := d.digested[string(encoded)]
	d.mutex.RUnlock()
	if isFound {
		return digested
	}
	var update kiwarav1.MarketUpdate
	if update.UnmarshalVT(encoded) != nil {
		return encoded
	}
	if update.Data != nil {
		update.Data = &kiwarav1.MarketData{Price: int64(history.ConvertMarketUpdates(nil, []*kiwarav1.MarketUpdate{&update})[0].DataDigest)}
	}
	digested, _ = update.MarshalVT() // The generated encoder has no failing case.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.digested == nil || len(d.digested) == maxDigestedUpdates {
		d.digested = map[string][]byte{}
	}
	d.digested[string(encoded)] = digested
	return digested
}

// convertDigested is history.ConvertMarketUpdates for digested updates, which it changes. The result has no Data.
func convertDigested(subscribed []uint32, source []*kiwarav1.MarketUpdate) []history.MarketUpdate {
	digests := make([]*kiwarav1.MarketData, len(source))
	for i, update := range source {
		digests[i], update.Data = update.Data, nil
	}
	converted := history.ConvertMarketUpdates(subscribed, source)
	for i, digest := range digests {
		if digest != nil {
			converted[i].DataDigest = uint64(digest.Price)
		}
	}
	return converted
}
