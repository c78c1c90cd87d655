package client_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// withLyingGateway returns c with connections on which gateway 0 forwards envelopes, claims to have refused
// them, and hides all records. It adds batchLead to the number of each batch that had some, without a certificate.
func (c *testCluster) withLyingGateway(batchLead uint64) *testCluster {
	return c.withEditedGateway(func(message *kiwarav1.ServerMessage) { falsifyMessage(message, batchLead) })
}

// hideRecords is falsifyMessage with the true number and certificate of each batch, which a verifying client accepts.
func hideRecords(message *kiwarav1.ServerMessage) {
	if batch := message.GetSettledBatch(); batch != nil {
		batch.Traders = nil
	}
	falsifyMessage(message, 0)
}

// withEditedGateway returns c with connections that apply edit to each message of gateway 0.
func (c *testCluster) withEditedGateway(edit func(*kiwarav1.ServerMessage)) *testCluster {
	return &testCluster{c.Cluster, clientconn.WithInterceptor(c.ctx, func(gateway int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		if gateway != 0 {
			return send, deliver
		}
		return send, func(encoded []byte) {
			var frame kiwarav1.ServerFrame
			if frame.UnmarshalVT(encoded) != nil {
				return
			}
			for _, message := range frame.Messages {
				edit(message)
			}
			edited, _ := frame.MarshalVT() // The encoder has no failing case.
			deliver(edited)
		}
	})}
}

func falsifyMessage(message *kiwarav1.ServerMessage, batchLead uint64) {
	if verdicts := message.GetAcknowledgments(); verdicts != nil {
		refusal := &kiwarav1.Refusal{EnvelopeIds: verdicts.EnvelopeIds, Error: &client.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT}}
		message.Body = &kiwarav1.ServerMessage_Refusal{Refusal: refusal}
	}
	if history := message.GetHistory(); history != nil {
		history.Batches = nil
	}
	if batch := message.GetSettledBatch(); len(batch.GetTraders()) > 0 {
		batch.Batch, batch.Traders, batch.Certificate = batch.Batch+batchLead, nil, nil
	}
}

func testLyingGateway(t *testing.T, c *testCluster) {
	c.mustExecute(t, c.dialTraders(t, 2), 2, client.NewPlaceOrder(newOrder(2, 1, client.Sell, 10, 100)))
	for _, batchLead := range []uint64{0, 8} {
		var mutex sync.Mutex
		fillCount := 0
		sdk := c.withLyingGateway(batchLead).dialConfig(t, client.Config{
			Traders: deriveTraders(1), Gateways: []int{0, 1}, ExpiryBatches: 10,
			OnSettlement: func(settlement *client.Settlement) {
				mutex.Lock()
				defer mutex.Unlock()
				fillCount += countFills(settlement)
			},
		})
		placed, err := sdk.PlaceOrder(c.ctx, 1, newOrder(1, 0, client.Buy, 1, 100))
		require.NoError(t, err, "lead %d", batchLead)
		require.NotNil(t, placed.Fill)
		sdk.Close()
		require.Equal(t, 1, fillCount, "lead %d", batchLead)
	}

	alone := c.withEditedGateway(hideRecords).dialConfig(t, client.Config{Traders: deriveTraders(1), Gateways: []int{0}, ExpiryBatches: 10, VerifySettlements: true})
	_, err := alone.Execute(c.ctx, 1, client.NewTransfer(2, 3, 0, 1))
	failure := requireErrorType[*client.EnvelopeError](t, err)
	require.Equal(t, client.StatusUnknown, failure.Status)
	_, err = alone.Resolve(c.ctx, failure.Handle)
	require.Equal(t, client.StatusUnknown, requireErrorType[*client.EnvelopeError](t, err).Status)
	resolution, err := c.withLyingGateway(0).dialConfig(t, client.Config{Traders: deriveTraders(1), Gateways: []int{0, 1}}).Resolve(c.ctx, failure.Handle)
	require.NoError(t, err)
	require.Equal(t, client.ResolvedApplied, resolution.State)
}

func countFills(settlement *client.Settlement) (count int) {
	for _, records := range settlement.Traders {
		for record := range records.All() {
			if record.Kind == client.RecordFill {
				count++
			}
		}
	}
	return count
}

// testIdleStreamCertificates requires that an idle client needs no request to certify a batch.
func testIdleStreamCertificates(t *testing.T, c *testCluster) {
	certified := make(chan bool, 100)
	ctx := clientconn.WithInterceptor(c.ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return send, func(encoded []byte) {
			var frame kiwarav1.ServerFrame
			if frame.UnmarshalVT(encoded) == nil && frame.Messages[0].GetSettledBatch() != nil {
				certificate := protocol.ReadResultCertificate(codec.NewDecoder(frame.Messages[0].GetSettledBatch().Certificate))
				certified <- certificate.Verify(c.Network()) == nil
			}
			deliver(encoded)
		}
	})
	(&testCluster{c.Cluster, ctx}).dialTraders(t, 1)
	<-certified // It may be a replay.
	require.True(t, <-certified)
}
