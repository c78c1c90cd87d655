package promisecheck

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

type mutation func(*Record)

func cloneRecord(record Record) *Record {
	record.sessions = clonePointees(record.sessions)
	for _, session := range record.sessions {
		session.stream = clonePointees(session.stream)
		session.reads, session.histories = slices.Clone(session.reads), maps.Clone(session.histories)
		for _, settlement := range session.stream {
			settlement.Traders = slices.Clone(settlement.Traders)
		}
	}
	return &record
}

func clonePointees[Value any](pointers []*Value) (clones []*Value) {
	for _, pointer := range pointers {
		clones = append(clones, new(*pointer))
	}
	return clones
}

// editEnvelope edits the first acknowledged envelope with status.
func editEnvelope(status client.Status, edit func(*client.Envelope)) mutation {
	return func(record *Record) {
		isEdited := false
		editAllEnvelopes(func(envelope *client.Envelope) {
			if !isEdited && envelope.Status == status && isAcknowledged(envelope) {
				edit(envelope)
				isEdited = true
			}
		})(record)
	}
}

func editApplied(edit func(*client.Envelope)) mutation {
	return editEnvelope(client.StatusApplied, edit)
}

func editAllEnvelopes(edit func(*client.Envelope)) mutation {
	return func(record *Record) {
		for _, session := range record.sessions {
			var edited envelopeLog
			for envelope := range session.envelopes.iterateEnvelopes() {
				edit(envelope)
				edited.appendEnvelope(envelope)
			}
			session.envelopes = edited
		}
	}
}

// editSettled edits every record of kind that the last session received.
func editSettled(kind client.RecordKind, edit func(*protocol.Record)) mutation {
	return func(record *Record) { editStream(record.sessions[sessionCount-1], kind, edit) }
}

func editStream(session *sessionRecord, kind client.RecordKind, edit func(*protocol.Record)) {
	for _, settlement := range session.stream {
		for i, section := range settlement.Traders {
			settlement.Traders[i].Encoded = nil
			for entry := range clientcore.TraderRecords(section).All() {
				if entry.Kind == kind {
					edit(entry)
				}
				settlement.Traders[i].Encoded = entry.Append(settlement.Traders[i].Encoded)
			}
		}
	}
}

// shiftClearingPrices keeps one price per auction, and every filled quantity.
func shiftClearingPrices(ticks int64) mutation {
	return func(record *Record) {
		for _, session := range record.sessions {
			editStream(session, client.RecordFill, func(r *protocol.Record) { r.Fill.Price += ticks })
		}
	}
}

func addSettled(entries ...protocol.Record) mutation {
	return func(record *Record) {
		section, settlement := client.TraderRecords{Trader: firstActiveTrader}, record.sessions[0].stream[0]
		for _, entry := range entries {
			section.Encoded = entry.Append(section.Encoded)
		}
		settlement.Traders = append(settlement.Traders, section)
	}
}

func addFault(f fault, duration time.Duration) mutation {
	return func(record *Record) {
		record.faults = []faultInterval{{f, record.loadStart, record.loadStart.Add(duration)}}
	}
}

// skipEveryBatch also edits every acknowledged envelope.
func skipEveryBatch(edit func(*client.Envelope)) mutation {
	return func(record *Record) {
		record.skippedRanges = []skippedRange{{first: 1, last: record.lastBatch}}
		editAllEnvelopes(func(envelope *client.Envelope) {
			if isAcknowledged(envelope) {
				edit(envelope)
			}
		})(record)
	}
}

// skipBatchBeforeLastRead makes the last reads show orders that a recovery must have closed.
func skipBatchBeforeLastRead(record *Record) {
	reads := record.sessions[0].reads
	batch := reads[len(reads)-2].batch - 1 // The last read is a proof.
	record.skippedRanges = []skippedRange{{first: batch, last: batch}}
}

func repeatStream(record *Record) {
	record.sessions[0].stream = slices.Repeat(record.sessions[0].stream, 2)
}

var (
	errBatchLost     = &client.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST}
	chargeRecord     = protocol.Record{Kind: client.RecordWithholdingCharge, Charge: protocol.WithholdingCharge{Due: 1, Paid: 1, QuotaSlots: 1}}
	unrevealedRecord = protocol.Record{Kind: client.RecordOutcome, Outcome: protocol.Outcome{Status: protocol.OutcomeUnrevealed}}
)

var mutations = []struct {
	expectedCheck string
	mutate        mutation
}{
	{"P1 indefinite outcome", editApplied(func(e *client.Envelope) { e.Status = client.StatusUnknown })},
	{"P1 false status", editApplied(func(e *client.Envelope) { e.Status = client.StatusMalformed })},
	{"P1 false status", editApplied(func(e *client.Envelope) { e.Status = client.StatusOverQuota })},
	{"P1 acknowledgment", editApplied(func(e *client.Envelope) { e.Verdict.Batch++ })},
	{"P1 acknowledgment", editApplied(func(e *client.Envelope) { e.Status = client.StatusRefused })},
	{"P1 acknowledgment", editApplied(func(e *client.Envelope) { e.Status, e.Err = client.StatusExpired, errBatchLost })},
	{"P1 lost batch", editApplied(func(e *client.Envelope) { e.Status, e.Err = client.StatusExpired, errBatchLost })},
	{"P1 lost batch", skipEveryBatch(func(e *client.Envelope) { e.Status, e.Err = client.StatusExpired, nil })},
	{"P1 lost batch", skipEveryBatch(func(e *client.Envelope) { e.Status, e.Err = client.StatusRefused, errBatchLost })},
	{"P1 expiry", editApplied(func(e *client.Envelope) { e.ExpiryBatch = e.Batch - 1 })},
	{"P1 unreported operations", func(r *Record) { r.sessions[0].sentOperationCount++ }},
	{"P1 missing outcome", func(r *Record) { r.sessions[0].stream = nil }},
	{"P1 unexpected outcome", editApplied(func(e *client.Envelope) { e.Status = client.StatusExpired })},
	{"P1 unexpected outcome", repeatStream},
	{"P1 unexpected outcome", editApplied(func(e *client.Envelope) { e.Batch++ })},
	{"P1 missing outcome", editApplied(func(e *client.Envelope) { e.Batch-- })},
	{"P1 outcome", editApplied(func(e *client.Envelope) { e.Status = client.StatusUnrevealed })},
	{"P1 result", editApplied(func(e *client.Envelope) { e.Results = []client.ResultCode{client.ResultInvalidPrice} })},
	{"P1 escrowed envelope lost", editEnvelope(client.StatusUnrevealed, func(e *client.Envelope) { e.Epoch = 1 })},
	{"P1 queue order", editAllEnvelopes(func(e *client.Envelope) { e.Nonce = ^e.Nonce })},
	{"P1 queue order", editApplied(func(e *client.Envelope) { e.Tags = slices.Repeat(e.Tags, 2) })},
	{"P1 early compact envelope", func(r *Record) { r.firstRules3Batch, r.sessions[0].compactCounts = 2, map[uint64]int{1: 1} }},
	{"P2 fill", editSettled(client.RecordFill, func(r *protocol.Record) { r.Fill.Quantity++ })},
	{"P2 price", editSettled(client.RecordFill, func(r *protocol.Record) { r.Fill.Price++ })},
	{"P2 limit", editSettled(client.RecordFill, func(r *protocol.Record) { r.Fill.Price = minPrice - 1 })},
	{"P2 limit", editSettled(client.RecordFill, func(r *protocol.Record) { r.Fill.Price = minPrice + priceCount })},
	{"P2 fee", editSettled(client.RecordFill, func(r *protocol.Record) { r.Fill.Fee++ })},
	{"P2 volume", editSettled(client.RecordFill, func(r *protocol.Record) { r.Fill.Quantity, r.Fill.Remaining = 1, r.Fill.Remaining+r.Fill.Quantity-1 })},
	{"P2 better limit", shiftClearingPrices(1)},
	{"P2 better limit", shiftClearingPrices(-1)},
	{"P3 balance", editSettled(client.RecordPosting, func(r *protocol.Record) { r.Posting.Balance++ })},
	{"P3 sum", editSettled(client.RecordPosting, func(r *protocol.Record) { r.Posting.Delta *= 2 })},
	{"P3 postings", editSettled(client.RecordPosting, func(r *protocol.Record) { r.Kind = client.RecordAccountCreated })},
	{"P4 order", repeatStream},
	{"P4 read", func(r *Record) {
		r.sessions[0].books = []readRecord{{reply: convertBook(&client.Book{Bids: []client.Level{{Price: minPrice, Quantity: 1}}})}}
	}},
	{"P4 stale read", func(r *Record) { r.sessions[0].reads[0].seenBatch = r.sessions[0].reads[0].batch + 1 }},
	{"P4 read", func(r *Record) { r.sessions[0].reads[0] = readRecord{reply: &kiwarav1.Balances{}} }},
	{"P4 read", func(r *Record) { r.sessions[0].reads[0] = readRecord{reply: &client.Proof{}} }},
	{"P4 read", func(r *Record) {
		r.sessions[0].reads[0] = readRecord{reply: &kiwarav1.Depth{Asks: []*kiwarav1.Level{{Price: minPrice, Quantity: 1}}}}
	}},
	{"P4 reserved", func(r *Record) {
		r.sessions[0].reads[0] = readRecord{reply: &kiwarav1.Balances{Balances: []*kiwarav1.Balance{{Amount: 1, Reserved: 1}}}}
	}},
	{"P4 read", func(r *Record) {
		r.sessions[0].reads[0] = readRecord{reply: &kiwarav1.OpenOrders{Orders: []*kiwarav1.OpenOrder{{Remaining: 1}}}}
	}},
	{"P4 read", skipBatchBeforeLastRead},
	{"P5 skipped batch", skipEveryBatch(func(*client.Envelope) {})},
	{"P5 replay", func(r *Record) { r.sessions[0].replay = nil }},
	{"P5 replay", editSettled(client.RecordFill, func(r *protocol.Record) { r.Fill.Fee++ })},
	{"P5 history", func(r *Record) { r.sessions[0].histories[feeAccount] = r.sessions[0].histories[feeAccount][1:] }},
	{"P5 quorum", addFault(fault{matcherCount: 3}, time.Hour)},
	{"P5 recovery time", addFault(fault{}, time.Hour)},
	{"P6 leak", func(r *Record) { r.leakPaths = []string{"node.log"} }},
	{"P6 early reveal", editApplied(func(e *client.Envelope) { e.RevealedAt = e.SealedAt })},
	{"P6 applied without reveal", editApplied(func(e *client.Envelope) { e.RevealedAt = time.Time{} })},
	{"P6 mixed batch", editAllEnvelopes(func(e *client.Envelope) { e.Epoch = uint32(e.Trader % 2) })},
	{"P6 escrowed envelope revealed", editApplied(func(e *client.Envelope) { e.Epoch = 1 })},
	{"P6 reveal mode", func(r *Record) { r.usesEscrow = true }},
	{"P6 late envelope", editApplied(func(e *client.Envelope) { e.SealedAt = e.AcknowledgedAt.Add(1) })},
	{"P7 early close", editEnvelope(client.StatusUnrevealed, func(e *client.Envelope) { e.DoneAt = e.SealedAt.Add(time.Millisecond) })},
	{"P7 early cut", func(r *Record) { r.parameters.BatchIntervalMS *= 100 }},
	{"P7 progress", addFault(fault{matcherCount: 2}, 0)},
	{"P7 failed share", editAllEnvelopes(func(e *client.Envelope) { e.Status = client.StatusExpired })},
	{"P7 failed share", func(r *Record) { r.sessions[0].creditRefusalCount = r.sessions[0].sentOperationCount }},
	{"P7 failed read", func(r *Record) { r.sessions[0].failedReadCount++ }},
	{"P7 gap", func(r *Record) { r.loadStart = r.loadStart.Add(-maxSettlementGap) }},
	{"P8 backlog", addFault(fault{ledgerCount: 2}, time.Hour)},
	{"P8 quota", func(r *Record) { r.parameters.TraderQuotaSlots = 1 }},
	{"P9 charge without cause", addSettled(chargeRecord)},
	{"P9 withholding excused", func(r *Record) {
		excused := bytes.Repeat((&protocol.Record{Kind: protocol.RecordExcusedMiss}).Append(nil), 10_000)
		settlement := r.sessions[0].stream[0]
		settlement.Traders = append(settlement.Traders, client.TraderRecords{Trader: 31, Encoded: excused})
	}},
	{"P9 honest trader charged", addSettled(unrevealedRecord, chargeRecord)},
	{"coverage", func(r *Record) { r.sessions = nil }},
	{"coverage", func(r *Record) { r.usesEscrow = true }},
}

func TestEachCheckFailsOnAMutatedRecord(t *testing.T) {
	t.Parallel()
	options := Options{Seed: 1, Rate: 1000, Duration: 8 * time.Second, TraderCount: 64}
	existing := clustertest.Start(t, cluster.Options{Genesis: BuildGenesis(options), LedgerCount: 3})
	options.NetworkPath = existing.NetworkPath()
	record, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, Check(record, false).Violations)

	record.onlyTolerableFaults = true
	for _, test := range mutations {
		t.Run(test.expectedCheck, func(t *testing.T) {
			mutated := cloneRecord(*record)
			test.mutate(mutated)
			require.Contains(t, Check(mutated, true).Violations, test.expectedCheck)
		})
	}
}

func TestAuditMayLackOnlyTheUnarchivedInputsBeforeARecovery(t *testing.T) {
	const (
		lostInputs = "FINDING: batches 61 to 68 were not recomputed: no store has inputs/000000000061\n"
		summary    = "kiwara: error: the audit has 1 findings\n"
	)
	parameters := protocol.Parameters{BatchIntervalMS: 200, MaxUnsettledBatches: 10}
	record := &Record{parameters: parameters, skippedRanges: []skippedRange{{first: 69, last: 460, archivedBatch: 60}}}
	require.True(t, record.hasOnlyLostInputFindings(lostInputs+summary))
	require.False(t, (&Record{parameters: parameters}).hasOnlyLostInputFindings(lostInputs+summary))
	stalled := &Record{parameters: parameters, skippedRanges: []skippedRange{{first: 69, last: 460}}}
	require.True(t, stalled.hasOnlyLostInputFindings(strings.Replace(lostInputs, "61", "24", 1)+summary))
	require.False(t, stalled.hasOnlyLostInputFindings(strings.Replace(lostInputs, "61", "23", 1)+summary))
	for _, output := range []string{
		"", summary, lostInputs, lostInputs + "kiwara: error: the audit has 2 findings\n",
		strings.Replace(lostInputs, "61", "60", 1) + summary,
		strings.Replace(lostInputs, "68", "67", 1) + summary,
		strings.Replace(lostInputs, "no store has", "a damaged", 1) + summary,
	} {
		require.False(t, record.hasOnlyLostInputFindings(output), output)
	}
}

func TestFindLeaksReportsOnlyTheWithheldMarker(t *testing.T) {
	directory := t.TempDir()
	_, err := findLeaks(directory)
	require.ErrorContains(t, err, "cannot detect a leak")

	leakPath := filepath.Join(directory, "withheld")
	require.NoError(t, os.WriteFile(leakPath, append([]byte("prefix"), withheldMarker[:]...), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "revealed"), revealedMarker[:], 0o600))
	leakPaths, err := findLeaks(directory)
	require.NoError(t, err)
	require.Equal(t, []string{leakPath}, leakPaths)
}
