package clientcore

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// startBatch is the last cut and settled batch when a harness connects.
const startBatch = 100

var testNetwork = protocoltest.NewFixtureNetwork()

type timer struct {
	deadline time.Time
	callback func()
}

// harness is a Core of traders 1 and 2 on virtual time, whose gateway the test scripts.
type harness struct {
	t      testing.TB
	core   *Core
	now    time.Time
	timers []timer
	random *rand.ChaCha8

	// cutBatch is the last cut that a handshake names.
	cutBatch    uint64
	epoch       uint32
	dialed      []int
	connections []*testConnection
	// testConnection is the connection that the test scripts: by default, the last one opened.
	*testConnection
	finished    []*Envelope
	settlements []uint64
}

type testConnection struct {
	Receiver
	sent     []byte
	isClosed bool
}

func (c *testConnection) Send(frame []byte) { c.sent = append(c.sent, frame...) }
func (c *testConnection) Close()            { c.isClosed = true }

// newHarness returns a harness with one connection.
func newHarness(t testing.TB, config Config) *harness {
	config.DisableStandby = true
	return startHarness(t, config, 0)
}

// newHarnessInEpoch is newHarness on a network with escrow.
func newHarnessInEpoch(t testing.TB, config Config) *harness {
	config.DisableStandby = true
	return startHarness(t, config, 1)
}

func startHarness(t testing.TB, config Config, epoch uint32) *harness {
	h := dialHarness(t, config, epoch)
	h.acceptConnection()
	return h
}

// dialHarness returns a harness whose connections await their Hello.
func dialHarness(t testing.TB, config Config, epoch uint32) *harness {
	h := &harness{t: t, cutBatch: startBatch, epoch: epoch, now: time.Unix(1_800_000_000, 0), random: rand.NewChaCha8([32]byte{})}
	if config.Network == nil && config.Gateways == nil {
		config.Gateways = []int{0, 1}
	}
	config.Network = cmp.Or(config.Network, testNetwork)
	config.Traders = []Trader{{1, protocoltest.DeriveKey("trader", 1)}, {2, protocoltest.DeriveKey("trader", 2)}}
	config.OnEnvelope = func(envelope *Envelope) { h.finished = append(h.finished, envelope) }
	config.OnSettlement = func(settlement *Settlement) { h.settlements = append(h.settlements, settlement.Batch) }
	var err error
	h.core, err = New(h, config, &ProofCache{})
	require.NoError(t, err)
	h.core.Start()
	return h
}

func (h *harness) Now() time.Time           { return h.now }
func (h *harness) FillRandom(buffer []byte) { _, _ = h.random.Read(buffer) }

func (h *harness) Connect(gateway int, receiver Receiver) Connection {
	h.testConnection = &testConnection{Receiver: receiver}
	h.dialed, h.connections = append(h.dialed, gateway), append(h.connections, h.testConnection)
	return h.testConnection
}

func (h *harness) After(delay time.Duration, callback func()) {
	h.timers = append(h.timers, timer{h.now.Add(delay), callback})
	slices.SortStableFunc(h.timers, func(a, b timer) int { return a.deadline.Compare(b.deadline) })
}

func (h *harness) advanceTime(duration time.Duration) {
	end := h.now.Add(duration)
	for len(h.timers) > 0 && !h.timers[0].deadline.After(end) {
		due := h.timers[0]
		h.now, h.timers = due.deadline, h.timers[1:]
		due.callback()
	}
	h.now = end
}

func encodeFrame(t testing.TB, messages ...*kiwarav1.ServerMessage) []byte {
	frame, err := (&kiwarav1.ServerFrame{Messages: messages}).MarshalVT()
	require.NoError(t, err)
	return frame
}

func (h *harness) deliverMessages(messages ...*kiwarav1.ServerMessage) {
	h.HandleFrame(encodeFrame(h.t, messages...))
}

// acceptConnection completes the handshake, and removes its probe from the sent frames.
func (h *harness) acceptConnection(amendments ...[]byte) {
	hello := &kiwarav1.Hello{NetworkId: testNetwork.ID[:], Challenge: make([]byte, 32), Progress: h.newCertifiedProgress(h.cutBatch)}
	hello.Amendments = amendments
	h.deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Hello{Hello: hello}})
	if len(h.sent) == 0 {
		return
	}
	probe := &kiwarav1.ClientFrame{Messages: h.listSent()[:1]}
	h.sent = h.sent[probe.SizeVT():]
	h.deliverMessages(newProgress(probe.Messages[0].RequestId, &kiwarav1.Progress{CutBatch: h.cutBatch}))
	h.confirmSubscription()
}

func (h *harness) newCertifiedProgress(cutBatch uint64) *kiwarav1.Progress {
	certificate := certifyHeader(h.newHeader(cutBatch, h.epoch))
	return &kiwarav1.Progress{CutBatch: cutBatch, CutCertificate: certificate.Append(nil)}
}

func (h *harness) confirmSubscription() {
	if len(collectSent(h, (*kiwarav1.ClientMessage).GetSubscribe)) > 0 {
		h.deliverMessages(&kiwarav1.ServerMessage{RequestId: h.core.settlements.id, Body: &kiwarav1.ServerMessage_Subscribed{Subscribed: &kiwarav1.Subscribed{AfterBatch: startBatch}}})
	}
}

func (h *harness) listSent() []*kiwarav1.ClientMessage {
	return collectSent(h, func(message *kiwarav1.ClientMessage) *kiwarav1.ClientMessage { return message })
}

func newProgress(requestID uint64, progress *kiwarav1.Progress) *kiwarav1.ServerMessage {
	return &kiwarav1.ServerMessage{RequestId: requestID, Body: &kiwarav1.ServerMessage_Progress{Progress: progress}}
}

// answerProbe replies to the connection's latest probe.
func (h *harness) answerProbe(progress *kiwarav1.Progress) {
	for _, message := range slices.Backward(h.listSent()) {
		if message.GetGetProgress() != nil {
			h.deliverMessages(newProgress(message.RequestId, progress))
			return
		}
	}
	require.FailNow(h.t, "the connection has no probe")
}

func (h *harness) answerProgress(cutBatch uint64) {
	h.answerProbe(&kiwarav1.Progress{CutBatch: cutBatch})
}

// collectSent returns the non-nil results of getBody for the messages of the current connection.
func collectSent[Body any](h *harness, getBody func(*kiwarav1.ClientMessage) *Body) (bodies []*Body) {
	var frame kiwarav1.ClientFrame
	require.NoError(h.t, frame.UnmarshalVT(h.sent))
	for _, message := range frame.Messages {
		if body := getBody(message); body != nil {
			bodies = append(bodies, body)
		}
	}
	return bodies
}

func (h *harness) countCopies(envelope *Envelope) int {
	return bytes.Count(h.sent, envelope.Append(nil))
}

func (h *harness) hasSentPlaintext(envelope *Envelope) bool {
	return bytes.Contains(h.sent, envelope.Body) || bytes.Contains(h.sent, envelope.salt[:])
}

func newPlaceOrder(id uint64) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{ClientOrderID: id, Account: 2, Price: 10_025, Quantity: 300}}
}

func newCancelOrder(id uint64) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: id}
}

func (h *harness) submitOperations(trader protocol.TraderID, operations ...protocol.Operation) *Envelope {
	envelope, _, err := h.core.Submit(trader, 0, operations...)
	require.NoError(h.t, err)
	return envelope
}

// newVerdicts returns a certified cut of batch in which each of envelopes follows two foreign leaves.
func newVerdicts(batch uint64, code protocol.VerdictCode, envelopes ...*Envelope) *kiwarav1.ServerMessage {
	return newVerdictsUnder(protocol.CutHeader{Batch: batch, TimeMS: 1_800_000_000_200}, code, envelopes...)
}

func certifyHeader(header protocol.CutHeader) protocol.CutCertificate {
	return protocol.CutCertificate{Header: header, Signatures: protocoltest.SignQuorum(testNetwork, header.Batch, header.Digest(testNetwork))}
}

func newVerdictsUnder(header protocol.CutHeader, code protocol.VerdictCode, envelopes ...*Envelope) *kiwarav1.ServerMessage {
	batch := header.Batch
	message, leaves, indexes := &kiwarav1.Acknowledgments{}, []protocol.Hash{}, []int{}
	for _, envelope := range envelopes {
		leaves = append(leaves, protocol.Hash{1}, protocol.Hash{2}, protocol.CutLeaf(testNetwork, envelope.ID, protocol.Verdict{Code: code, Batch: batch}))
		indexes, message.LeafIndexes = append(indexes, len(leaves)-1), append(message.LeafIndexes, uint32(len(leaves)-1))
		message.EnvelopeIds = append(message.EnvelopeIds, envelope.ID[:]...)
		message.Verdicts, message.VerdictBatches = append(message.Verdicts, kiwarav1.Verdict(code)), append(message.VerdictBatches, batch)
	}
	tree := merkle.NewTree(leaves)
	for _, hash := range tree.Prove(indexes...) {
		message.Proof = append(message.Proof, hash[:]...)
	}
	cut := protocol.GatewayCut{
		Gateway: 1, Head: protocol.ChainHead{Incarnation: 1<<60 + 1, NextSequence: 9}, ChunkCount: 2, EnvelopeCount: uint32(len(leaves)), Root: tree.Root(),
	}
	gatewayTree := merkle.NewTree([]protocol.Hash{{3}, cut.GatewayLeaf(testNetwork)})
	header.Root = gatewayTree.Root()
	message.GatewayProof = (&protocol.GatewayProof{Certificate: certifyHeader(header), Cut: cut, GatewayCount: 2, Path: gatewayTree.Prove(1)}).Append(nil)
	return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Acknowledgments{Acknowledgments: message}}
}

// newSettledBatch returns a batch of the settlement stream that applies envelopes.
func newSettledBatch(batch uint64, envelopes ...*Envelope) *kiwarav1.ServerMessage {
	return newOutcomes(batch, protocol.OutcomeApplied, envelopes...)
}

func newOutcomes(batch uint64, status protocol.OutcomeStatus, envelopes ...*Envelope) *kiwarav1.ServerMessage {
	header := protocol.ResultHeader{Batch: batch}
	certificate := protocol.ResultCertificate{Header: header, Signatures: protocoltest.SignQuorum(testNetwork, batch, header.Digest(testNetwork))}
	settled := &kiwarav1.SettledBatch{Batch: batch, Certificate: certificate.Append(nil)}
	for _, envelope := range envelopes {
		record := protocol.Record{Kind: protocol.RecordOutcome, Outcome: protocol.Outcome{
			Nonce: envelope.Nonce, IDPrefix: protocol.EnvelopeIDPrefix(envelope.ID[:]),
			Status: status, Results: make([]protocol.ResultCode, len(envelope.Tags)),
		}}
		if len(settled.Traders) == 0 || settled.Traders[len(settled.Traders)-1].Trader != uint32(envelope.Trader) {
			settled.Traders = append(settled.Traders, &kiwarav1.TraderRecords{Trader: uint32(envelope.Trader)})
		}
		last := settled.Traders[len(settled.Traders)-1]
		last.CanonicalRecords = record.Append(last.CanonicalRecords)
	}
	return &kiwarav1.ServerMessage{RequestId: 1, Body: &kiwarav1.ServerMessage_SettledBatch{SettledBatch: settled}}
}

func newUncertifiedBatch(batch uint64, envelopes ...*Envelope) *kiwarav1.ServerMessage {
	message := newSettledBatch(batch, envelopes...)
	message.GetSettledBatch().Certificate = nil
	return message
}

func newRefusal(code kiwarav1.ErrorCode, envelope *Envelope) *kiwarav1.ServerMessage {
	refusal := &kiwarav1.Refusal{EnvelopeIds: envelope.ID[:], Error: &kiwarav1.Error{Code: code, RetryAfterMs: 200}}
	return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Refusal{Refusal: refusal}}
}
