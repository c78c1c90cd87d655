// Package clientconntest simulates a gateway that omits records.
package clientconntest

import (
	"context"
	"sync/atomic"

	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// WithEditedMessages returns a context whose clients apply edit to each message from gateway 0. The other gateways'
// frames are dropped until isReachable is set, so that a client that is dialed earlier has gateway 0 as its primary.
func WithEditedMessages(ctx context.Context, isReachable *atomic.Bool, edit func(*kiwarav1.ServerMessage)) context.Context {
	return clientconn.WithInterceptor(ctx, func(gateway int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return send, func(encoded []byte) {
			var frame kiwarav1.ServerFrame
			if gateway == 0 && frame.UnmarshalVT(encoded) == nil {
				for _, message := range frame.Messages {
					edit(message)
				}
				encoded, _ = frame.MarshalVT() // The encoder has no failing case.
			}
			if gateway == 0 || isReachable.Load() {
				deliver(encoded)
			}
		}
	})
}

// RemoveHistory empties a page of history.
func RemoveHistory(message *kiwarav1.ServerMessage) {
	if history := message.GetHistory(); history != nil {
		history.Batches = nil
	}
}
