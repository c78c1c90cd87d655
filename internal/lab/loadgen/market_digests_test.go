package loadgen

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestDigestedFrameGivesTheRecordOfTheWholeOne(t *testing.T) {
	var digester marketDigester
	subscribed := []uint32{0, 1, 2, 3}
	// The second frame differs in one level, and the third repeats the first.
	for _, quantity := range []int64{5, 6, 5} {
		levels := slices.Repeat([]*kiwarav1.Level{{Price: 100, Quantity: quantity}}, 40)
		batch := &kiwarav1.SettledBatch{Batch: 9, Certificate: make([]byte, 300), Markets: []*kiwarav1.MarketUpdate{
			{Data: &kiwarav1.MarketData{}}, {Instrument: 1, Halted: new(true)}, {Instrument: 3, Data: &kiwarav1.MarketData{Price: 7, Bids: levels}},
		}}
		encoded, err := (&kiwarav1.ServerFrame{Messages: []*kiwarav1.ServerMessage{
			{RequestId: 2, Body: &kiwarav1.ServerMessage_SettledBatch{SettledBatch: batch}}, {RequestId: 3},
		}}).MarshalVT()
		require.NoError(t, err)
		expected := history.ConvertMarketUpdates(subscribed, batch.Markets)
		for i := range expected {
			expected[i].Data = nil
		}
		var frame kiwarav1.ServerFrame
		require.NoError(t, frame.UnmarshalVT(digester.appendDigested(nil, encoded, marketsPath)))
		require.Len(t, frame.Messages, 2)
		require.Equal(t, batch.Certificate, frame.Messages[0].GetSettledBatch().Certificate)
		require.Equal(t, expected, convertDigested(subscribed, frame.Messages[0].GetSettledBatch().Markets))
		require.Error(t, frame.UnmarshalVT(digester.appendDigested(nil, encoded[:100], marketsPath)))
	}
}
