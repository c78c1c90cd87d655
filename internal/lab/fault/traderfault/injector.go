// Package traderfault makes an unmodified SDK act as a misbehaving trader, by changing the frames
// on its connections.
package traderfault

import (
	"sync"
	"time"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// EnvelopeKey identifies an envelope and its reveal.
type EnvelopeKey struct {
	Trader protocol.TraderID
	Nonce  uint64
}

// Fault is a deliberate deviation from the protocol. The zero value is none.
type Fault struct {
	Behavior history.Behavior
	// RevealDelay accompanies history.BehaviorLateReveal.
	RevealDelay time.Duration
}

// Clock is the time of an Injector.
type Clock interface {
	Now() time.Time
	After(delay time.Duration, callback func())
}

// RealClock is the Clock of the process.
type RealClock struct{}

// Now implements Clock.
func (RealClock) Now() time.Time { return time.Now() }

// After implements Clock.
func (RealClock) After(delay time.Duration, callback func()) { time.AfterFunc(delay, callback) }

// Injector applies faults to outgoing frames. It is safe for concurrent use.
type Injector struct {
	Clock Clock
	// ChooseFault must always return the same Fault for one key.
	ChooseFault func(EnvelopeKey) Fault
	// OnSubmit, if set, is called with each copy of an envelope before it is sent.
	OnSubmit func(*protocol.Envelope, Fault)
	// SignForgery, if set, signs and records an envelope with a wrong ciphertext. BehaviorBadReveal sends
	// it in addition to an escrowed envelope, whose ciphertext cannot change without changing its ID.
	SignForgery func(*protocol.Envelope)

	// revealTimes maps the key of each delayed reveal to the time at which it was sent, or to the zero time.
	revealTimes sync.Map
}

// Intercept is a clientconn.Interceptor.
func (i *Injector) Intercept(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
	return func(frame []byte) { i.SendFrame(frame, send) }, deliver
}

// SendFrame passes send what the faults leave of an encoded ClientFrame.
func (i *Injector) SendFrame(encoded []byte, send func([]byte)) {
	frame, isChanged := decodeClientFrame(encoded), false
	var kept []*kiwarav1.ClientMessage
	for _, message := range frame.Messages {
		if submit := message.GetSubmit(); submit != nil {
			isChanged = i.editSubmit(submit) || isChanged
		}
		if reveal := message.GetReveal(); reveal != nil {
			if isChanged = i.editReveal(reveal, send) || isChanged; len(reveal.Reveals) == 0 {
				continue
			}
		}
		kept = append(kept, message)
	}
	if !isChanged {
		send(encoded)
	} else if len(kept) > 0 {
		send(encodeClientFrame(kept...))
	}
}

func (i *Injector) editSubmit(submit *kiwarav1.Submit) (isChanged bool) {
	var envelope protocol.Envelope
	var forgeries []byte
	for decoder := codec.NewDecoder(submit.Envelopes); decoder.Remaining() > 0; {
		envelope = protocol.ReadEnvelope(decoder)
		fault := i.ChooseFault(EnvelopeKey{envelope.Trader, envelope.Nonce})
		if fault.Behavior == history.BehaviorBadSignature {
			submit.Envelopes[len(submit.Envelopes)-decoder.Remaining()-len(envelope.Signature)/2] ^= 1
			isChanged = true
		}
		if i.OnSubmit != nil {
			i.OnSubmit(&envelope, fault)
		}
		if fault.Behavior == history.BehaviorBadReveal && envelope.IsEscrowed() && i.SignForgery != nil {
			forgeries, isChanged = i.appendForgery(forgeries, envelope), true
		}
	}
	submit.Envelopes = append(submit.Envelopes, forgeries...)
	return isChanged
}

// appendForgery changes the commitment and takes a nonce that the SDK does not use. The key derives from one of them.
func (i *Injector) appendForgery(buffer []byte, envelope protocol.Envelope) []byte {
	envelope.Commitment[0] ^= 1
	envelope.Nonce ^= 1 << 62
	i.SignForgery(&envelope)
	return envelope.Append(buffer)
}

func (i *Injector) editReveal(message *kiwarav1.Reveal, send func([]byte)) (isChanged bool) {
	kept := make([]byte, 0, len(message.Reveals))
	for decoder := codec.NewDecoder(message.Reveals); decoder.Remaining() > 0; {
		reveal := protocol.ReadReveal(decoder)
		switch fault := i.ChooseFault(EnvelopeKey{reveal.Trader, reveal.Nonce}); fault.Behavior {
		case history.BehaviorWithheld:
			isChanged = true
		case history.BehaviorLateReveal:
			i.delayReveal(reveal, message.Batch, fault.RevealDelay, send)
			isChanged = true
		case history.BehaviorBadReveal:
			reveal.Salt[0] ^= 1
			kept, isChanged = reveal.Append(kept), true
		default:
			kept = reveal.Append(kept)
		}
	}
	message.Reveals = kept
	return isChanged
}

// delayReveal sends nothing once the envelope has been recorded.
func (i *Injector) delayReveal(reveal protocol.Reveal, batch uint64, delay time.Duration, send func([]byte)) {
	key := EnvelopeKey{reveal.Trader, reveal.Nonce}
	i.revealTimes.LoadOrStore(key, time.Time{})
	i.Clock.After(delay, func() {
		_, isPending := i.revealTimes.Load(key)
		if i.revealTimes.CompareAndSwap(key, time.Time{}, i.Clock.Now()); isPending {
			body := &kiwarav1.ClientMessage_Reveal{Reveal: &kiwarav1.Reveal{Batch: batch, Reveals: reveal.Append(nil)}}
			send(encodeClientFrame(&kiwarav1.ClientMessage{Body: body}))
		}
	})
}

// CorrectRecord sets the Behavior of a final envelope's record, and the time at which its reveal
// really left, in a run that began at start. An escrowed envelope has no reveal to tamper with.
func (i *Injector) CorrectRecord(record *history.Envelope, start time.Time) {
	if record.ID == (protocol.Hash{}) {
		return
	}
	key := EnvelopeKey{record.Trader, record.Nonce}
	revealTime, _ := i.revealTimes.LoadAndDelete(key)
	switch record.Behavior = i.ChooseFault(key).Behavior; {
	case record.IsEscrowed() && record.Behavior == history.BehaviorBadReveal:
		record.Behavior = history.BehaviorHonest
	case record.IsEscrowed():
	case record.Behavior == history.BehaviorWithheld, record.Behavior == history.BehaviorLateReveal:
		record.RevealedAt = 0
		if sentAt, _ := revealTime.(time.Time); !sentAt.IsZero() {
			record.RevealedAt = sentAt.Sub(start)
		}
	}
}

// EncodeSubmit returns a ClientFrame that submits envelope.
func EncodeSubmit(envelope *protocol.Envelope) []byte {
	return encodeClientFrame(&kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_Submit{Submit: &kiwarav1.Submit{Envelopes: envelope.Append(nil)}}})
}

func decodeClientFrame(encoded []byte) *kiwarav1.ClientFrame {
	var frame kiwarav1.ClientFrame
	if err := frame.UnmarshalVT(encoded); err != nil {
		panic(err) // The SDK encoded it.
	}
	return &frame
}

func encodeClientFrame(messages ...*kiwarav1.ClientMessage) []byte {
	encoded, err := (&kiwarav1.ClientFrame{Messages: messages}).MarshalVT()
	if err != nil {
		panic(err) // The generated encoder has no failing case.
	}
	return encoded
}
