package simulation

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	tradersPerClient = 2
	// minUniqueBodyBytes is the length from which a body does not occur by chance.
	minUniqueBodyBytes = 16
)

// client runs the SDK's core for a few traders and records their history.
type client struct {
	simulation *simulation
	index      uint32
	traders    []clientcore.Trader
	core       *clientcore.Core
	// links holds the open links. link is the one that carries the settlement stream, or nil.
	links []*link
	link  *link
	// linkFaults holds the send and arrival time of each frame that a fault delayed or lost.
	linkFaults  [][2]time.Duration
	lastMessage *kiwarav1.ClientMessage
	injector    traderfault.Injector
	faults      map[traderfault.EnvelopeKey]traderfault.Fault
	// seals holds each version of an envelope that the SDK has sent.
	seals map[traderfault.EnvelopeKey][]history.Envelope
	// pending holds the envelopes without a final status.
	pending []*clientcore.Envelope
	// settledBatch is the last batch that the settlement stream delivered.
	settledBatch uint64
	// generations has, for each trader, the last generation that drawRequests tried to open.
	generations [tradersPerClient]uint64
	// scriptedStepCount is the number of forcedTransferSteps that it has submitted.
	scriptedStepCount int
}

// addClient starts a client for the traders from firstTrader on, with their keys of keyLabel. afterBatch may be nil.
func (s *simulation) addClient(firstTrader int, keyLabel string, afterBatch *uint64) {
	c := &client{simulation: s, index: uint32(len(s.clients))}
	for offset := range tradersPerClient {
		id := firstTrader + offset
		c.traders = append(c.traders, clientcore.Trader{ID: protocol.TraderID(id), Key: protocoltest.DeriveKey(keyLabel, id)})
	}
	config := clientcore.Config{
		Network: s.genesisNetwork.Clone(), Traders: c.traders, OnEnvelope: c.recordEnvelope, OnSettlement: c.recordSettlement,
		MaxOperationsPerEnvelope: s.maxEnvelopeOperations, AfterBatch: afterBatch,
	}
	for offset := range s.network.Gateways {
		config.Gateways = append(config.Gateways, (len(s.clients)+offset)%len(s.network.Gateways))
	}
	c.injector = traderfault.Injector{Clock: c, ChooseFault: c.chooseFault, OnSubmit: c.recordSeal, SignForgery: c.signForgery}
	c.faults, c.seals = map[traderfault.EnvelopeKey]traderfault.Fault{}, map[traderfault.EnvelopeKey][]history.Envelope{}
	var err error
	c.core, err = clientcore.New(c, config, &s.proofs)
	s.requireNoError(err)
	s.clients = append(s.clients, c)
	c.core.Start()
}

func (c *client) chooseFault(key traderfault.EnvelopeKey) traderfault.Fault {
	s := c.simulation
	fault, isChosen := c.faults[key]
	if !isChosen && s.drawChance(s.misbehaviorRate) {
		fault = drawElement(s, []traderfault.Fault{
			{Behavior: history.BehaviorWithheld}, {Behavior: history.BehaviorBadSignature}, {Behavior: history.BehaviorBadReveal},
			{Behavior: history.BehaviorLateReveal, RevealDelay: 1 + s.drawDuration(400*time.Millisecond)},
		})
	}
	c.faults[key] = fault
	return fault
}

func (c *client) recordSeal(envelope *protocol.Envelope, _ traderfault.Fault) {
	key := traderfault.EnvelopeKey{Trader: envelope.Trader, Nonce: envelope.Nonce}
	c.seals[key] = append(c.seals[key], history.ConvertUntracked(c.index, c.simulation.network, envelope, history.BehaviorHonest))
}

func (c *client) signForgery(envelope *protocol.Envelope) {
	s := c.simulation
	envelope.Sign(s.network, c.traders[envelope.Trader%tradersPerClient].Key)
	s.history.Envelopes = append(s.history.Envelopes, history.ConvertUntracked(c.index, s.network, envelope, history.BehaviorBadReveal))
	s.counters["wrong_ciphertexts"]++
}

// observeVerdicts reports every verdict of an incoming frame, also those of retries and forwarded copies.
func (c *client) observeVerdicts(frame *kiwarav1.ServerFrame) {
	for _, message := range frame.Messages {
		verdicts := message.GetAcknowledgments()
		for i, code := range verdicts.GetVerdicts() {
			verdict := protocol.Verdict{Code: protocol.VerdictCode(code), Batch: verdicts.VerdictBatches[i]}
			c.simulation.monitor.observeVerdict(protocol.Hash(verdicts.EnvelopeIds[i*codec.HashBytes:]), verdict)
		}
	}
}

// quotaRefusalText tells the SDK's refusal for a quota from one for credit, which has the same code.
const quotaRefusalText = "used its quota_slots"

func (c *client) recordEnvelope(envelope *clientcore.Envelope) {
	s := c.simulation
	c.pending = slices.DeleteFunc(c.pending, func(other *clientcore.Envelope) bool { return other == envelope })
	record := history.ConvertEnvelope(c.index, envelope, startTime)
	c.injector.CorrectRecord(&record, startTime)
	if envelope.Err != nil && strings.Contains(envelope.Err.Error(), quotaRefusalText) {
		s.quotaRefusalIndexes = append(s.quotaRefusalIndexes, len(s.history.Envelopes))
	}
	s.history.Envelopes = append(s.history.Envelopes, record)
	for _, seal := range c.seals[traderfault.EnvelopeKey{Trader: envelope.Trader, Nonce: envelope.Nonce}] {
		if seal.ID != record.ID {
			s.history.Envelopes = append(s.history.Envelopes, seal)
			s.counters["replaced_seals"]++
		}
	}
	s.logger.Debug("finished an envelope", "trader", record.Trader, "nonce", record.Nonce, "id", record.ID, "epoch", envelope.Epoch,
		"behavior", record.Behavior, "status", envelope.Status, "batch", envelope.Batch, "error", envelope.Err)
	s.counters["envelopes_"+envelope.Status.String()]++
	s.countRequestResults(envelope)
}

// countRequestResults shows that the load reaches the outcomes that the state of rules 5 decides.
func (s *simulation) countRequestResults(envelope *clientcore.Envelope) {
	if envelope.Status != clientcore.StatusApplied {
		return
	}
	for index, operation := range envelope.AppendOperations(nil) {
		code := envelope.Results[index]
		isDecidedByState := code == protocol.ResultOK || code == protocol.ResultAlreadyApplied || code == protocol.ResultNotAuthorized
		if (operation.Kind >= protocol.OperationAmendOrder && isDecidedByState) || code == protocol.ResultWouldCross || code == protocol.ResultApprovalPending {
			s.counters[operation.Kind.String()+"_"+code.String()]++
		}
	}
}

func (c *client) recordSettlement(settlement *clientcore.Settlement) {
	s := c.simulation
	c.settledBatch = settlement.Batch
	s.monitor.observePublishedBatch(settlement.Batch)
	s.history.Settlements = append(s.history.Settlements, history.ConvertSettlement(c.index, settlement, s.now))
}

// checkSealing requires that a body leaves the client only in a reveal, and only
// once the cut that admits its envelope is finalized.
func (c *client) checkSealing(message *kiwarav1.ClientMessage) {
	s := c.simulation
	for _, envelope := range c.pending {
		isAdmitted := envelope.Verdict.Code == protocol.VerdictAdmitted && envelope.Verdict.Batch <= s.monitor.chain.finalizedCut
		if (!isAdmitted || envelope.IsEscrowed()) && disclosesBody(message, envelope) {
			s.reportViolation("trader %d sent the body of nonce %d although it is escrowed or its cut is not finalized", envelope.Trader, envelope.Nonce)
		}
	}
}

func disclosesBody(message *kiwarav1.ClientMessage, envelope *clientcore.Envelope) bool {
	for decoder := codec.NewDecoder(message.GetReveal().GetReveals()); decoder.Remaining() > 0; {
		if reveal := protocol.ReadReveal(decoder); reveal.Trader == envelope.Trader && reveal.Nonce == envelope.Nonce {
			return true
		}
	}
	return len(envelope.Body) >= minUniqueBodyBytes && bytes.Contains(message.GetSubmit().GetEnvelopes(), envelope.Body)
}

// generateLoad submits random operations and reads balances, until loadInterval is 0.
func (c *client) generateLoad() {
	s := c.simulation
	if s.loadInterval == 0 {
		return
	}
	s.schedule(s.drawDuration(2*s.loadInterval), c.generateLoad)
	trader := drawElement(s, c.traders).ID
	if s.drawChance(0.25) {
		c.readBalances(trader)
		return
	}
	operations := make([]protocol.Operation, 1+s.random.IntN(4))
	source, hasRules2 := protocoltest.OperationSource{Random: s.random}, s.network.RulesAt(c.settledBatch) >= protocol.Rules2
	for index := range operations {
		if operations[index] = source.DrawOperation(trader, c.Now().UnixMilli()); hasRules2 && s.drawChance(0.2) {
			operations[index] = source.DrawRules2Operation(trader)
		}
	}
	if s.network.RulesAt(c.settledBatch) >= protocol.Rules5 && s.drawChance(0.3) {
		operations = c.drawRequests(source, trader)
	}
	if s.network.RulesAt(c.settledBatch) >= protocol.Rules5 && trader < administeringTraderCount && (s.drawChance(0.4) || trader == 0 && s.drawChance(0.4)) {
		operations = c.drawAdministration(source, trader)
	}
	c.submit(trader, operations...)
}

// administeringTraderCount is the number of traders, from 0 on, that send the operations of roles.
const administeringTraderCount = 4

// forcedTransferSteps are the administrator's submissions that lead to a forced transfer. A run has too few random ones for that.
var forcedTransferSteps = [][]protocol.Operation{
	protocoltest.ListRestrictedAsset()[:2],
	{
		{Kind: protocol.OperationSetHolder, Asset: protocoltest.RestrictedAsset, Account: 2, Enabled: true},
		{Kind: protocol.OperationSetHolder, Asset: protocoltest.RestrictedAsset, Account: 4, Enabled: true},
	},
	{
		{Kind: protocol.OperationIssue, Asset: protocoltest.RestrictedAsset, Destination: 2, Amount: 20},
		{Kind: protocol.OperationSetAccountStatus, Account: 2, Flag: protocol.AccountFrozen, Enabled: true},
	},
	{
		{Kind: protocol.OperationForceTransfer, Asset: protocoltest.RestrictedAsset, Account: 2, Destination: 4, Amount: 5, Reference: "court order"},
		{Kind: protocol.OperationSetAccountStatus, Account: 2, Flag: protocol.AccountFrozen},
	},
}

// drawAdministration repeats forcedTransferSteps, since any envelope may be lost.
func (c *client) drawAdministration(source protocoltest.OperationSource, trader protocol.TraderID) (operations []protocol.Operation) {
	if trader == 0 && c.simulation.drawChance(0.6) {
		c.scriptedStepCount++
		return forcedTransferSteps[(c.scriptedStepCount-1)%len(forcedTransferSteps)]
	}
	if c.simulation.drawChance(0.5) {
		return source.DrawAdministration(c.Now().UnixMilli())
	}
	for range 1 + c.simulation.random.IntN(4) {
		operations = append(operations, source.DrawAccountControl(trader, c.Now().UnixMilli()))
	}
	return operations
}

// drawRequests gives most session requests the trader's latest generation, because a run has too few openings to guess one.
func (c *client) drawRequests(source protocoltest.OperationSource, trader protocol.TraderID) []protocol.Operation {
	cutBatch, generation := c.core.GetCertifiedCut().Batch, &c.generations[trader%tradersPerClient]
	operations := source.DrawRules5Operations(trader, cutBatch, c.Now().UnixMilli())
	if operations[0].Kind != protocol.OperationSessionRequest || c.simulation.drawChance(0.2) {
		return operations
	}
	if *generation != 0 && c.simulation.drawChance(0.7) {
		operations[0].Generation = *generation
		return operations
	}
	*generation, operations[0].Generation = cutBatch, cutBatch
	return slices.Insert(operations, 0, protocol.Operation{Kind: protocol.OperationOpenSession, Generation: cutBatch})
}

// submit returns nil if the SDK rejects the operations, as it does some random ones.
func (c *client) submit(trader protocol.TraderID, operations ...protocol.Operation) *clientcore.Envelope {
	envelope, firstIndex, err := c.core.Submit(trader, 0, operations...)
	if err == nil && firstIndex == 0 {
		c.pending = append(c.pending, envelope)
		c.checkSealing(c.lastMessage) // Submit may have sent the envelope at once.
	}
	if refusal, _ := errors.AsType[*kiwarav1.Error](err); refusal.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED {
		s := c.simulation
		s.history.Envelopes = append(s.history.Envelopes, history.ConvertRefusal(c.index, trader, err, s.now, operations...))
	}
	c.simulation.requireNoError(c.core.Err())
	return envelope
}

// readBalances reads the trader's genesis accounts, which are on different
// shards. A read may fail during a fault, and is then not recorded.
func (c *client) readBalances(trader protocol.TraderID) {
	s := c.simulation
	read := history.Read{Connection: c.index, MinBatch: c.core.SettledBatch(), SentAt: s.now}
	query := &kiwarav1.GetBalances{Trader: uint32(trader)}
	for offset := range uint64(protocoltest.AccountsPerTrader) {
		account := uint64(trader)*protocoltest.AccountsPerTrader + offset
		query.Accounts, read.Accounts = append(query.Accounts, account), append(read.Accounts, protocol.AccountID(account))
	}
	request := &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetBalances{GetBalances: query}}
	_, _ = c.core.Query(request, func(reply *kiwarav1.ServerMessage, err error) {
		if err != nil {
			return
		}
		read.SetAnswer(reply.GetBalances(), s.now)
		s.monitor.observePublishedBatch(read.Batch)
		s.history.Reads = append(s.history.Reads, read)
	})
}

// checkReplay requires that the ledger still holds, unchanged, every record that
// the client has received.
func (c *client) checkReplay() {
	s := c.simulation
	expected := slices.DeleteFunc(slices.Clone(s.history.Settlements), func(settlement history.Settlement) bool {
		return settlement.Connection != c.index || len(settlement.Sections) == 0
	})
	request := &kiwarav1.Subscribe{AfterBatch: new(uint64), Canonical: true, LastRecordKind: uint32(protocol.GetLastRecordKind())}
	for _, trader := range c.traders {
		request.Traders = append(request.Traders, uint32(trader.ID))
	}
	_, err := c.core.Subscribe(request, func(message *kiwarav1.SettledBatch) {
		if len(message.Traders) == 0 || len(expected) == 0 {
			return
		}
		replayed, err := clientcore.DecodeSettlement(message, func(clientcore.TraderRecords, *protocol.Record) {})
		s.requireNoError(err)
		if !reflect.DeepEqual(history.ConvertSettlement(c.index, replayed, expected[0].ReceivedAt), expected[0]) {
			s.reportViolation("the replayed batch %d differs from batch %d as client %d first saw it", replayed.Batch, expected[0].Batch, c.index)
		}
		expected = expected[1:]
	}, s.requireNoError)
	s.requireNoError(err)
	s.waitUntil("the whole history is replayed", recoveryTimeout, func() bool { return len(expected) == 0 })
}
