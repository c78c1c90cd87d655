package checker

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const batchInterval = 200 * time.Millisecond

// recorder produces the history that one connection would see of the production
// clearing code. It keeps balances and quotas from that code's output.
type recorder struct {
	t                                    testing.TB
	genesis                              *protocol.Genesis
	network                              *protocol.Network
	exchange                             *exchange.Exchange
	source                               protocoltest.OperationSource
	drawsRules2, drawsRules5, drawsCalls bool
	drawsAdministration                  bool
	drawsAccountControls                 bool
	nonce                                uint64
	// timeOffset is added to the time of the following batches.
	timeOffset time.Duration
	// segments has one entry per batch.
	segments []*history.Segment
	updates  [][]protocol.AdmissionUpdate
	quotas   map[protocol.TraderID]int
	// fillCount is that of the last batch.
	fillCount int
	// balances holds those of readAccount.
	balances map[protocol.AssetID]int64
}

const readAccount = 2

func newRecorder(t testing.TB, genesis *protocol.Genesis, seed uint64) *recorder {
	network := protocoltest.NewNetwork(genesis)
	r := &recorder{
		t: t, genesis: genesis, network: network, exchange: exchange.New(genesis, network, seed),
		source: protocoltest.OperationSource{Random: rand.New(rand.NewPCG(seed, 0))},
		quotas: map[protocol.TraderID]int{}, balances: map[protocol.AssetID]int64{},
	}
	for posting := range genesis.Postings() {
		if posting.Account == readAccount {
			r.balances[posting.Asset] += posting.Amount
		}
	}
	return r
}

// newLimitedGenesis has limits that are low enough to be reached.
func newLimitedGenesis(seed uint64) *protocol.Genesis {
	genesis := protocoltest.NewGenesis()
	parameters := &genesis.Parameters
	parameters.MaxUnsettledBatches, parameters.TraderQuotaSlots, parameters.MaxOpenOrdersPerTrader = 3, 20, 8
	parameters.FreeWithholdingIncidents, parameters.WithholdingWindowBatches = 1, 12
	parameters.WithholdingFeePerSlot = []int64{1, 30_000_000}[seed%2]
	return genesis
}

func recordRandomHistory(t testing.TB, seed uint64, batchCount int) *recorder {
	r := newRecorder(t, newLimitedGenesis(seed), seed)
	for range batchCount {
		r.recordBatch(r.drawEnvelopes())
	}
	return r
}

// recordUpgradedHistory also draws the operations of rules 2, which start at batch 20. An odd seed has rules 3 from batch 60,
// and rules 4 from batch 151 to batch 220.
func recordUpgradedHistory(t testing.TB, seed uint64) *recorder {
	genesis := newLimitedGenesis(seed)
	genesis.Parameters.RulesVersion = protocol.Rules1
	r := newRecorder(t, genesis, seed)
	protocoltest.Amend(r.network, 20, protocol.SetParameters("rules_version", "2"))
	batchCount := 150
	if seed%2 == 1 {
		protocoltest.Amend(r.network, 60, protocol.SetParameters("rules_version", "3"))
		protocoltest.Amend(r.network, 151, protocol.SetParameters("rules_version", "4"))
		batchCount = 220
	}
	for r.drawsRules2 = true; len(r.segments) < batchCount; {
		r.recordBatch(r.drawEnvelopes())
	}
	return r
}

func (r *recorder) nextBatchTime() time.Duration {
	return r.timeOffset + time.Duration(len(r.segments)+1)*batchInterval
}

func (r *recorder) sealEnvelope(trader protocol.TraderID, operations []protocol.Operation) history.Envelope {
	r.nonce++
	envelope := history.Envelope{
		Trader: trader, Key: r.genesis.Traders[trader].Key, Nonce: r.nonce, Status: protocol.OutcomeApplied,
		SizeClass: protocol.SizeClassFor(len(operations)), Body: protocol.AppendBody(nil, operations...),
	}
	envelope.ID = (&protocol.Envelope{Nonce: r.nonce}).ID(r.network)
	return envelope
}

func (r *recorder) drawEnvelopes() []history.Envelope {
	if lagged := len(r.updates) - int(r.network.Parameters.MaxUnsettledBatches); lagged >= 0 {
		for _, update := range r.updates[lagged] {
			if update.Kind == protocol.AdmissionSetQuota {
				r.quotas[update.Trader] = int(update.QuotaSlots)
			}
		}
	}
	var envelopes []history.Envelope
	rules := r.network.RulesAt(uint64(len(r.segments) + 1))
	for trader := range protocol.TraderID(protocoltest.TraderCount) {
		freeSlots := cmp.Or(r.quotas[trader], int(r.network.Parameters.TraderQuotaSlots))
		admittedKeys, exemptedKeys := map[protocol.PublicKey]bool{}, map[protocol.PublicKey]bool{}
		for range r.source.Random.IntN(4) {
			envelope := r.drawEnvelope(trader)
			switch slots := 1 << envelope.SizeClass; {
			case slots > freeSlots && rules >= protocol.Rules6 && slots <= 2 && !exemptedKeys[envelope.Key]:
				exemptedKeys[envelope.Key] = true
			case slots > freeSlots && (rules < protocol.Rules4 || rules >= protocol.Rules6 || slots > 1 || admittedKeys[envelope.Key]):
				envelope.Status = protocol.OutcomeOverQuota
			default:
				freeSlots -= slots
				admittedKeys[envelope.Key] = true
			}
			envelopes = append(envelopes, envelope)
		}
	}
	return envelopes
}

func (r *recorder) drawEnvelope(trader protocol.TraderID) history.Envelope {
	random := r.source.Random
	operations := make([]protocol.Operation, 1+random.IntN(6))
	for index := range operations {
		operations[index] = r.source.DrawOperation(trader, r.nextBatchTime().Milliseconds())
		if r.drawsRules2 && random.IntN(4) == 0 {
			operations[index] = r.source.DrawRules2Operation(trader)
		}
	}
	if r.drawsRules5 && random.IntN(3) > 0 {
		requests := r.source.DrawRules5Operations(trader, uint64(len(r.segments)+1), r.nextBatchTime().Milliseconds())
		operations = slices.Insert(operations[1:], random.IntN(len(operations)), requests...)
		if random.IntN(20) == 0 { // This may break the guard of a request.
			random.Shuffle(len(operations), func(i, j int) { operations[i], operations[j] = operations[j], operations[i] })
		}
	}
	if r.drawsAdministration && trader < 4 && random.IntN(3) > 0 {
		operations = append(operations[1:], r.source.DrawAdministration(r.nextBatchTime().Milliseconds())...)
	}
	for index := 0; r.drawsAccountControls && trader < 4 && index < len(operations); index++ {
		if random.IntN(8) > 0 {
			operations[index] = r.source.DrawAccountControl(trader, r.nextBatchTime().Milliseconds())
		}
	}
	if r.drawsCalls && random.IntN(3) == 0 {
		operations = r.source.DrawCallOperations(trader, r.nextBatchTime().Milliseconds())
	}
	envelope := r.sealEnvelope(trader, operations)
	if r.drawsRules5 && random.IntN(4) == 0 { // The key often has a scope.
		envelope.Key = protocoltest.DeriveKey("spare", random.IntN(protocoltest.SpareKeyCount)).PublicKey()
	}
	switch random.IntN(30) {
	case 0:
		envelope.Status = protocol.OutcomeUnrevealed
	case 1:
		envelope.CancelOnly = true
	case 2:
		envelope.SizeClass = 0
	case 3:
		envelope.Body = envelope.Body[:len(envelope.Body)-1]
	case 4, 5:
		envelope.Key = protocoltest.DeriveKey("spare", random.IntN(protocoltest.SpareKeyCount)).PublicKey()
	}
	return envelope
}

// recordBatch clears sorted envelopes, whose Status gives their verdict and
// whether they are revealed.
func (r *recorder) recordBatch(envelopes []history.Envelope) {
	batch, cutAt := uint64(len(r.segments)+1), r.nextBatchTime()
	input := &protocol.BatchInput{Batch: batch, TimeMS: cutAt.Milliseconds()}
	byNonce := map[uint64]*history.Envelope{}
	for index := range envelopes {
		e := &envelopes[index]
		e.Verdict = protocol.Verdict{Code: inferVerdict(e.Status), Batch: batch}
		e.Disposition, e.Batch, e.ExpiryBatch = history.DispositionSettled, batch, batch+5
		e.SealedAt, e.AcknowledgedAt, e.FinishedAt = cutAt-1, cutAt+1, cutAt+r.network.Parameters.RevealWindow()
		if e.Status == protocol.OutcomeApplied {
			e.RevealedAt = cutAt + 2
		}
		byNonce[e.Nonce] = e
		input.Envelopes = append(input.Envelopes, protocol.BatchEnvelope{
			Trader: e.Trader, Nonce: e.Nonce, ID: e.ID, Key: e.Key, Verdict: e.Verdict.Code,
			SizeClass: e.SizeClass, CancelOnly: e.CancelOnly, Revealed: e.RevealedAt != 0, Body: e.Body,
			Excused: e.Status == protocol.OutcomeUnrevealed && e.Nonce%2 == 0, Gateway: 1,
			QuotaSlots: uint16(max(1, e.SlotBytes/protocol.ShortSlotBytes)) << e.SizeClass,
		})
	}
	result, err := r.exchange.ApplyBatch(input)
	require.NoError(r.t, err)
	r.fillCount = result.FillCount

	settlement := history.Settlement{Batch: batch, TimeMS: input.TimeMS, ReceivedAt: cutAt + 3}
	settlement.Sections = listClientSections(result.Slices)
	for _, slice := range result.Slices {
		require.NoError(r.t, protocol.VisitRecords(slice, func(_ *protocol.Section, record *protocol.Record) {
			if record.Kind == protocol.RecordOutcome {
				e := byNonce[record.Outcome.Nonce]
				e.Status, e.Results = record.Outcome.Status, slices.Clone(record.Outcome.Results)
			} else if record.Kind == protocol.RecordPosting && record.Posting.Account == readAccount {
				r.balances[record.Posting.Asset] = record.Posting.Balance
			}
		}))
	}
	read := history.Read{Accounts: []protocol.AccountID{readAccount}, MinBatch: batch, Batch: batch}
	for asset, amount := range r.balances {
		read.Balances = append(read.Balances, history.Balance{Account: readAccount, Asset: asset, Amount: amount})
	}
	r.updates = append(r.updates, result.AdmissionUpdates)
	r.segments = append(r.segments, &history.Segment{
		Envelopes: envelopes, Settlements: []history.Settlement{settlement}, Reads: []history.Read{read}, CompleteThrough: batch,
	})
}

func (r *recorder) check() Report {
	checker := New(r.genesis, r.network)
	checker.HasLosslessLinks = true
	for _, segment := range r.segments {
		checker.Add(segment)
		checker.CheckThrough(segment.CompleteThrough)
	}
	return checker.Finish()
}

// listClientSections orders each trader's sections as a gateway does.
func listClientSections(shardSlices [][]byte) (ordered []protocol.Section) {
	byRank := map[int][]protocol.Section{}
	for shard, slice := range shardSlices {
		for sections := protocol.NewSliceReader(slice); sections.Next(); {
			section := sections.Section
			rank := section.GetRank(shard, len(shardSlices))
			if section.Kind == protocol.SectionTraderPart {
				section.Kind = protocol.SectionTrader
			}
			byRank[rank] = append(byRank[rank], section)
		}
	}
	for _, rank := range slices.Sorted(maps.Keys(byRank)) {
		ordered = append(ordered, byRank[rank]...)
	}
	return ordered
}
