package clientcore

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The header of testdata/failover_traces.txt specifies these values and the model. The TypeScript SDK's tests implement it too.
const (
	traceStartMS      = 1_800_000_000_000
	traceIntervalMS   = 200
	traceRoundTrip    = 4 * time.Millisecond
	traceIdleBatches  = 10
	traceRetryAfterMS = 10_000
)

// traceLine is an input at firstMS, or an output from firstMS to lastMS.
type traceLine struct {
	firstMS, lastMS int
	text            string
}

type failoverTrace struct {
	name            string
	options         []string
	inputs, outputs []traceLine
}

func readFailoverTraces(t *testing.T) (traces []*failoverTrace) {
	content, err := os.ReadFile("testdata/failover_traces.txt")
	require.NoError(t, err)
	parseTime := func(text string) int {
		timeMS, err := strconv.Atoi(text)
		require.NoError(t, err)
		return timeMS
	}
	var trace *failoverTrace
	for line := range strings.Lines(string(content)) {
		keyword, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		first, last, isOutput := strings.Cut(keyword, "..")
		switch {
		case keyword == "" || keyword == "#":
		case keyword == "trace":
			trace = &failoverTrace{name: text}
			traces = append(traces, trace)
		case keyword == "option":
			trace.options = append(trace.options, text)
		case isOutput:
			trace.outputs = append(trace.outputs, traceLine{parseTime(first), parseTime(last), text})
		default:
			trace.inputs = append(trace.inputs, traceLine{firstMS: parseTime(first), text: text})
		}
	}
	return traces
}

func TestFailoverTraces(t *testing.T) {
	traces := readFailoverTraces(t)
	require.NotEmpty(t, traces)
	for _, trace := range traces {
		t.Run(trace.name, func(t *testing.T) {
			actual := runTrace(t, trace)
			unexpected := slices.Clone(actual)
			for _, expected := range trace.outputs {
				index := slices.IndexFunc(unexpected, func(output traceLine) bool {
					return output.text == expected.text && expected.firstMS <= output.firstMS && output.firstMS <= expected.lastMS
				})
				require.GreaterOrEqual(t, index, 0, "output %q is missing from %d to %d ms; the outputs are:\n%s",
					expected.text, expected.firstMS, expected.lastMS, formatOutputs(actual))
				unexpected = slices.Delete(unexpected, index, index+1)
			}
			require.Zero(t, len(unexpected), "unexpected outputs:\n%s", formatOutputs(unexpected))
		})
	}
}

func formatOutputs(outputs []traceLine) string {
	var text strings.Builder
	for _, output := range outputs {
		fmt.Fprintf(&text, "%d %s\n", output.firstMS, output.text)
	}
	return text.String()
}

// runTrace returns the outputs from the time of the first input on.
func runTrace(t *testing.T, trace *failoverTrace) []traceLine {
	clock := &harness{t: t, now: time.UnixMilli(traceStartMS), random: rand.NewChaCha8([32]byte{})}
	model := &traceNetwork{harness: clock, lastCut: startBatch, envelopes: map[uint64]*traceEnvelope{}}
	network := newThreeSiteNetwork()
	if !slices.Contains(trace.options, "separate-sites") {
		network.Sites = nil
	}
	var err error
	clock.core, err = New(model, Config{
		Network: network, Gateways: []int{0, 1, 2}, Traders: []Trader{{1, protocoltest.DeriveKey("trader", 1)}},
		DisableStandby: slices.Contains(trace.options, "no-standby"),
		OnEnvelope:     func(envelope *Envelope) { model.recordOutput("order %d is %s", envelope.Tags[0], envelope.Status) },
	}, &ProofCache{})
	require.NoError(t, err)
	clock.core.Start()
	model.scheduleCut()
	for _, input := range trace.inputs {
		if delay := time.UnixMilli(traceStartMS + int64(input.firstMS)).Sub(clock.now); delay > 0 {
			clock.advanceTime(delay)
		}
		model.applyInput(input.text)
	}
	return slices.DeleteFunc(model.outputs, func(output traceLine) bool { return output.firstMS < trace.inputs[0].firstMS })
}

// traceNetwork is the Environment of a trace.
type traceNetwork struct {
	*harness
	lastCut  uint64
	gateways [siteCount]struct {
		state string
		// frozenCut is lastCut as of the last change of state.
		frozenCut uint64
	}
	links []*traceLink
	// envelopes is keyed by nonce.
	envelopes map[uint64]*traceEnvelope
	lastOrder int
	outputs   []traceLine
}

type traceEnvelope struct {
	*Envelope
	order         int
	admittedBatch uint64
	isRevealed    bool
}

func (n *traceNetwork) recordOutput(format string, arguments ...any) {
	n.outputs = append(n.outputs, traceLine{firstMS: int(n.now.UnixMilli() - traceStartMS), text: fmt.Sprintf(format, arguments...)})
}

// FillRandom makes each random delay, which draws two bytes, the midpoint of its range.
func (n *traceNetwork) FillRandom(buffer []byte) {
	n.harness.FillRandom(buffer)
	if len(buffer) == 2 {
		binary.BigEndian.PutUint16(buffer, 1<<15)
	}
}

func (n *traceNetwork) Connect(gateway int, receiver Receiver) Connection {
	n.recordOutput("dial gateway %d", gateway)
	dialed := &traceLink{network: n, gateway: gateway, receiver: receiver}
	n.links = append(n.links, dialed)
	n.After(0, func() {
		if !dialed.enforceState() {
			hello := &kiwarav1.Hello{NetworkId: testNetwork.ID[:], Gateway: uint32(gateway), Challenge: make([]byte, 32), Progress: dialed.buildProgress()}
			dialed.sendReply(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Hello{Hello: hello}})
		}
	})
	return dialed
}

func (n *traceNetwork) applyInput(text string) {
	fields := strings.Fields(text)
	if text == "end" {
		return
	}
	number, err := strconv.Atoi(fields[1])
	require.NoError(n.t, err)
	switch fields[0] {
	case "order":
		n.lastOrder = number
		_, _, err = n.core.Submit(1, int64(number), newPlaceOrder(uint64(number)))
		require.NoError(n.t, err)
	case "gateway":
		n.gateways[number].state, n.gateways[number].frozenCut = fields[2], n.lastCut
		for _, open := range n.links {
			open.enforceState()
		}
	default:
		require.FailNow(n.t, "unknown input", text)
	}
}

func (n *traceNetwork) scheduleCut() {
	n.After(traceIntervalMS*time.Millisecond, func() {
		n.scheduleCut()
		n.lastCut++
		for _, open := range n.links {
			open.acknowledgeEnvelopes()
			open.advanceStream()
		}
	})
}

func getTraceTimeMS(batch uint64) int64 {
	return traceStartMS + (int64(batch)-startBatch)*traceIntervalMS
}

// buildSettledBatch returns nil for a batch that an idle stream skips.
func (n *traceNetwork) buildSettledBatch(batch uint64) *kiwarav1.ServerMessage {
	for _, envelope := range n.envelopes {
		switch {
		case envelope.admittedBatch != batch:
		case envelope.isRevealed:
			return newOutcomes(batch, protocol.OutcomeApplied, envelope.Envelope)
		default:
			return newOutcomes(batch, protocol.OutcomeUnrevealed, envelope.Envelope)
		}
	}
	if batch%traceIdleBatches != 0 {
		return nil
	}
	return newSettledBatch(batch)
}

// traceLink is a gateway's end of a connection.
type traceLink struct {
	network  *traceNetwork
	gateway  int
	receiver Receiver
	isClosed bool
	// forwarded holds the envelopes of the next cut.
	forwarded []*traceEnvelope
	// streamID is 0 without a subscription.
	streamID, streamedBatch uint64
}

func (l *traceLink) getState() string { return l.network.gateways[l.gateway].state }

func (l *traceLink) getLastCut() uint64 {
	if l.getState() == "behind" {
		return l.network.gateways[l.gateway].frozenCut
	}
	return l.network.lastCut
}

// enforceState closes l if its gateway is down or full, and reports whether l is closed.
func (l *traceLink) enforceState() bool {
	switch {
	case l.isClosed:
	case l.getState() == "down":
		l.isClosed = true
		l.network.After(traceRoundTrip, func() { l.receiver.HandleDisconnect(io.EOF) })
	case l.getState() == "full":
		eviction := &kiwarav1.Error{Code: overloaded, RetryAfterMs: traceRetryAfterMS}
		l.sendReply(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Error{Error: eviction}})
		l.isClosed = true
	}
	return l.isClosed
}

func (l *traceLink) sendReply(message *kiwarav1.ServerMessage) {
	if !l.isClosed && l.getState() != "silent" {
		frame := encodeFrame(l.network.t, message)
		l.network.After(traceRoundTrip, func() { l.receiver.HandleFrame(frame) })
	}
}

func (l *traceLink) buildProgress() *kiwarav1.Progress {
	cutBatch := l.getLastCut()
	certificate := certifyHeader(protocol.CutHeader{Batch: cutBatch, TimeMS: getTraceTimeMS(cutBatch)})
	return &kiwarav1.Progress{CutBatch: cutBatch, SettledBatch: cutBatch - 1, CutCertificate: certificate.Append(nil)}
}

func (l *traceLink) Close() {
	if !l.isClosed {
		l.network.recordOutput("close gateway %d", l.gateway)
	}
	l.isClosed = true
}

func (l *traceLink) Send(encoded []byte) {
	var frame kiwarav1.ClientFrame
	require.NoError(l.network.t, frame.UnmarshalVT(encoded))
	for _, message := range frame.Messages {
		switch body := message.Body.(type) {
		case *kiwarav1.ClientMessage_GetProgress:
			l.sendReply(newProgress(message.RequestId, l.buildProgress()))
		case *kiwarav1.ClientMessage_Subscribe:
			l.handleSubscribe(message.RequestId, body.Subscribe)
		case *kiwarav1.ClientMessage_Unsubscribe:
			l.streamID = 0
		case *kiwarav1.ClientMessage_Submit:
			l.handleSubmit(body.Submit)
		case *kiwarav1.ClientMessage_Reveal:
			l.handleReveal(body.Reveal)
		}
	}
}

func (l *traceLink) handleSubscribe(requestID uint64, request *kiwarav1.Subscribe) {
	l.streamID, l.streamedBatch = requestID, l.getLastCut()-1
	if request.AfterBatch != nil {
		l.streamedBatch = *request.AfterBatch
	}
	l.network.recordOutput("subscribe at gateway %d after batch %d", l.gateway, l.streamedBatch)
	subscribed := &kiwarav1.Subscribed{AfterBatch: l.streamedBatch}
	l.sendReply(&kiwarav1.ServerMessage{RequestId: requestID, Body: &kiwarav1.ServerMessage_Subscribed{Subscribed: subscribed}})
	l.advanceStream()
}

func (l *traceLink) advanceStream() {
	for l.streamID != 0 && l.getState() != "silent" && l.streamedBatch < l.getLastCut()-1 {
		l.streamedBatch++
		if message := l.network.buildSettledBatch(l.streamedBatch); message != nil {
			header := protocol.ResultHeader{Batch: l.streamedBatch, TimeMS: getTraceTimeMS(l.streamedBatch)}
			certificate := protocol.ResultCertificate{Header: header, Signatures: protocoltest.SignQuorum(testNetwork, header.Batch, header.Digest(testNetwork))}
			settled := message.GetSettledBatch()
			message.RequestId, settled.TimeMs, settled.Certificate = l.streamID, header.TimeMS, certificate.Append(nil)
			l.sendReply(message)
		}
	}
}

func (l *traceLink) handleSubmit(request *kiwarav1.Submit) {
	for decoder := codec.NewDecoder(request.Envelopes); decoder.Remaining() > 0; {
		sent := protocol.ReadEnvelope(decoder)
		require.NoError(l.network.t, decoder.Err())
		if l.network.envelopes[sent.Nonce] == nil {
			signed := &Envelope{Envelope: sent, ID: sent.ID(testNetwork), Tags: make([]int64, 1)}
			l.network.envelopes[sent.Nonce] = &traceEnvelope{Envelope: signed, order: l.network.lastOrder}
		}
		envelope := l.network.envelopes[sent.Nonce]
		l.network.recordOutput("submit order %d to gateway %d", envelope.order, l.gateway)
		switch l.getState() {
		case "", "healthy":
			l.forwarded = append(l.forwarded, envelope)
		case "unavailable":
			l.sendReply(newRefusal(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, envelope.Envelope))
		case "overloaded":
			l.sendReply(newRefusal(overloaded, envelope.Envelope))
		}
	}
}

func (l *traceLink) acknowledgeEnvelopes() {
	for _, envelope := range l.forwarded {
		if !l.isClosed {
			envelope.admittedBatch = l.network.lastCut
			header := protocol.CutHeader{Batch: envelope.admittedBatch, TimeMS: getTraceTimeMS(envelope.admittedBatch)}
			l.sendReply(newVerdictsUnder(header, protocol.VerdictAdmitted, envelope.Envelope))
		}
	}
	l.forwarded = nil
}

func (l *traceLink) handleReveal(request *kiwarav1.Reveal) {
	for decoder := codec.NewDecoder(request.Reveals); decoder.Remaining() > 0; {
		reveal := protocol.ReadReveal(decoder)
		require.NoError(l.network.t, decoder.Err())
		envelope := l.network.envelopes[reveal.Nonce]
		l.network.recordOutput("reveal order %d to gateway %d", envelope.order, l.gateway)
		if !l.isClosed && l.getState() != "silent" && request.Batch == l.network.lastCut {
			envelope.isRevealed = true
		}
	}
}
