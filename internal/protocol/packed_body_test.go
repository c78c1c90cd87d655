package protocol_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func requirePackedRoundTrip(t *testing.T, operations ...protocol.Operation) {
	t.Helper()
	body := protocol.AppendBody(nil, operations...)
	packed, isValid := protocol.PackBody(nil, body)
	require.True(t, isValid)
	require.LessOrEqual(t, len(packed), protocol.MaxBodyBytesPerSlot*len(operations))
	unpacked, isValid := protocol.UnpackBody(nil, packed)
	require.True(t, isValid)
	require.Equal(t, body, unpacked)
}

func TestPackingPreservesEveryBody(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	source := protocoltest.OperationSource{Random: random}
	drawValue := func() int64 { return int64(1)<<random.IntN(64) - int64(random.IntN(3)) + 1 }
	for range 20_000 {
		extreme := source.DrawOperation(1, math.MaxInt32)
		extreme.Order.Price, extreme.Order.Quantity, extreme.TargetQuantity = drawValue(), drawValue(), drawValue()
		extreme.Order.Account, extreme.Order.Instrument = protocol.AccountID(drawValue()>>30), protocol.InstrumentID(drawValue())
		extreme.Order.ClientOrderID, extreme.TargetOrderID = uint64(drawValue()), uint64(drawValue())
		requirePackedRoundTrip(t, source.DrawOperation(1, 1000), extreme, source.DrawRules2Operation(1))
	}
}

func TestUnpackingRejectsATruncatedEntry(t *testing.T) {
	order := protocol.Order{TimeInForce: protocol.GoodTillTime, Price: 1, Quantity: 1}
	for _, kind := range []protocol.OperationKind{protocol.OperationPlaceOrder, protocol.OperationCancelOrder, protocol.OperationReplaceOrder} {
		packed, _ := protocol.PackBody(nil, protocol.AppendBody(nil, protocol.Operation{Kind: kind, Order: order}))
		for length := 1; length < len(packed); length++ {
			_, isValid := protocol.UnpackBody(nil, packed[:length])
			require.False(t, isValid, "%s of %d bytes", kind, length)
		}
	}
}

func FuzzUnpackBody(f *testing.F) {
	source := rand.NewChaCha8([32]byte{})
	for tag := range 256 {
		packed := make([]byte, 24+tag%24)
		_, _ = source.Read(packed)
		packed[0] = byte(tag)
		f.Add(packed)
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		body, _ := protocol.UnpackBody(nil, packed)
		require.LessOrEqual(t, len(body), protocol.GetMaxUnpackedBytes(len(packed)))
	})
}
