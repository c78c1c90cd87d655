package wspool

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
)

const decoderMaxMessageBytes = 8 * SmallMessageBytes

var errTestBudget = errors.New("the test budget is used up")

// testBudget is the number of bytes that can still be reserved.
type testBudget int

func (b *testBudget) ReserveBytes(count int) error {
	if *b -= testBudget(count); *b < 0 {
		return errTestBudget
	}
	return nil
}

// decodePieces gives a server's decoder pieceBytes of data at a time, and checks its memory.
func decodePieces(t *testing.T, data []byte, pieceBytes int, budget testBudget) (items []item, err error) {
	decoder := decoder{state: ws.StateServerSide, maxMessageBytes: decoderMaxMessageBytes}
	var headers headerCodec
	for piece := range slices.Chunk(bytes.Clone(data), pieceBytes) {
		for len(piece) > 0 {
			var decoded item
			if decoded, piece, err = decoder.decodeItem(piece, &headers, &budget); err != nil {
				return items, err
			}
			if decoded.kind != itemNone {
				items = append(items, item{decoded.kind, append([]byte{}, decoded.payload...)})
			}
			require.True(t, cap(decoder.message) <= SmallMessageBytes+decoder.reservedBytes, "the message exceeds its reservation")
		}
	}
	return items, nil
}

var fragmentedFrames = encodeClientFrames(
	ws.NewFrame(ws.OpBinary, false, []byte("one ")),
	ws.NewPingFrame([]byte("ping")),
	ws.NewFrame(ws.OpContinuation, false, nil),
	ws.NewPongFrame([]byte("ignored")),
	ws.NewFrame(ws.OpContinuation, true, []byte("two")),
	ws.NewBinaryFrame(nil),
)

func TestDecoderAssemblesFragmentsFromAnyPieces(t *testing.T) {
	large := generateBytes(decoderMaxMessageBytes)
	data := slices.Concat(fragmentedFrames, encodeClientFrames(ws.NewFrame(ws.OpText, false, large[:300]), ws.NewFrame(ws.OpContinuation, true, large[300:])))
	for _, pieceBytes := range []int{1, 2, 3, 7, 4096, len(data)} {
		items, err := decodePieces(t, data, pieceBytes, decoderMaxMessageBytes-SmallMessageBytes)
		require.NoError(t, err)
		require.Equal(t, []item{{itemPing, []byte("ping")}, {itemMessage, []byte("one two")}, {itemMessage, []byte{}}, {itemMessage, large}}, items)
	}
}

func TestDecoderRefusesInvalidFrames(t *testing.T) {
	firstByte := ws.NewFrame(ws.OpBinary, false, []byte{1})
	declareLength := func(length int64) []byte {
		return encodeClientFrames(firstByte, ws.Frame{Header: ws.Header{OpCode: ws.OpContinuation, Length: length}})
	}
	for expected, data := range map[string][]byte{
		"must be masked":          ws.MustCompileFrame(firstByte),
		"reserved op code":        encodeClientFrames(ws.NewFrame(3, true, nil)),
		"unexpected continuation": encodeClientFrames(ws.NewFrame(ws.OpContinuation, true, nil)),
		"non-continuation":        encodeClientFrames(firstByte, firstByte),
		"payload limit":           encodeClientFrames(ws.NewPingFrame(make([]byte, 126))),
		"not in use":              encodeClientFrames(ws.NewCloseFrame([]byte{1})),
		"131072 bytes makes":      declareLength(decoderMaxMessageBytes),
		"775807 bytes makes":      declareLength(math.MaxInt64),
		errTestBudget.Error():     declareLength(SmallMessageBytes),
	} {
		_, err := decodePieces(t, data, len(data), 0)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add(fragmentedFrames, uint8(0))
	f.Add(encodeClientFrames(ws.NewBinaryFrame(generateBytes(200)), ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusGoingAway, "end"))), uint8(4))
	f.Fuzz(func(t *testing.T, data []byte, pieceBytes uint8) {
		expected, expectedErr := decodePieces(t, data, len(data)+1, 3*SmallMessageBytes)
		items, err := decodePieces(t, data, int(pieceBytes)+1, 3*SmallMessageBytes)
		require.Equal(t, expected, items)
		require.Equal(t, expectedErr, err)
	})
}
