package traderfault

import (
	"context"
	"sync/atomic"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Forwarder submits copies of the envelopes that other clients of its traders sealed.
type Forwarder struct {
	client            *clientconn.Client
	onAcknowledgments func(*kiwarav1.ServerMessage)
	network           *protocol.Network
	keys              map[protocol.TraderID]*signature.PrivateKey
	// link is the latest connection that has sent its credentials.
	link atomic.Pointer[forwarderLink]
}

type forwarderLink struct {
	gateway uint16
	send    func([]byte)
}

// DialForwarder authenticates config.Traders, without their records or subkeys. onAcknowledgments, if
// not nil, takes each message of verdicts, which is not verified.
func DialForwarder(ctx context.Context, config clientcore.Config, onAcknowledgments func(*kiwarav1.ServerMessage)) (_ *Forwarder, err error) {
	f := &Forwarder{onAcknowledgments: onAcknowledgments, network: config.Network, keys: map[protocol.TraderID]*signature.PrivateKey{}}
	for _, trader := range config.Traders {
		f.keys[trader.ID] = trader.Key
	}
	config.DisableStandby = true
	if f.client, err = clientconn.Dial(clientconn.WithInterceptor(ctx, f.intercept), config); err != nil {
		return nil, err
	}
	return f, nil
}

// Forward sends envelope once. If it is bound, the copy has a signature for the gateway of f.
func (f *Forwarder) Forward(envelope *protocol.Envelope) {
	link, forwarded := f.link.Load(), *envelope
	if forwarded.IsGatewayBound {
		forwarded.SignForGateway(f.network, f.keys[forwarded.Trader], link.gateway)
	}
	link.send(EncodeSubmit(&forwarded))
}

// Close disconnects.
func (f *Forwarder) Close() { f.client.Close() }

func (f *Forwarder) intercept(gateway int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
	onSend = func(encoded []byte) {
		for _, message := range decodeClientFrame(encoded).Messages {
			if subscribe := message.GetSubscribe(); subscribe != nil {
				subscribe.Traders = nil
				f.link.Store(&forwarderLink{uint16(gateway), send})
			}
			if message.GetRequestSubkeys() == nil {
				send(encodeClientFrame(message))
			}
		}
	}
	return onSend, func(encoded []byte) {
		f.reportAcknowledgments(encoded)
		deliver(encoded)
	}
}

func (f *Forwarder) reportAcknowledgments(encoded []byte) {
	var frame kiwarav1.ServerFrame
	if f.onAcknowledgments == nil || frame.UnmarshalVT(encoded) != nil {
		return
	}
	for _, message := range frame.Messages {
		if message.GetAcknowledgments() != nil {
			f.onAcknowledgments(message)
		}
	}
}
