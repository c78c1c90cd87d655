package clientcore

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestOnlySignedLiveAmendmentsAreAdopted(t *testing.T) {
	amended := testNetwork.Clone()
	protocoltest.Amend(amended, startBatch+1, protocol.SetParameters("batch_interval_ms", "50"))
	signed := amended.EncodeLiveAmendments()[0]
	for expected, encoded := range map[time.Duration][]byte{
		50 * time.Millisecond: signed, 200 * time.Millisecond: bytes.Replace(signed, []byte(`"50"`), []byte(`"60"`), 1),
	} {
		h := newHarness(t, Config{})
		h.core.view.network = testNetwork.Clone()
		h.deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_LiveAmendments{
			LiveAmendments: &kiwarav1.LiveAmendments{Amendments: [][]byte{encoded}},
		}})
		require.Equal(t, expected, h.core.view.getBatchInterval())
	}
}
