package checker

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	orderFailures    = "invalid_quantity invalid_price notional_too_large invalid_time duplicate_order_id self_trade insufficient_funds"
	movementFailures = "unknown_asset unknown_account invalid_amount already_applied movement_id_conflict trader_suspended"
)

// failuresByOperation lists the failures of docs/market-rules.md.
var failuresByOperation = map[protocol.OperationKind]string{
	protocol.OperationPlaceOrder:       orderFailures + " unknown_instrument unknown_account instrument_halted limit_exceeded price_outside_band instrument_delisted trader_suspended",
	protocol.OperationCancelOrder:      "unknown_order",
	protocol.OperationReplaceOrder:     "unknown_order replace_mismatch duplicate_order_id",
	protocol.OperationCancelAll:        "unknown_instrument unknown_account",
	protocol.OperationSetDeadManSwitch: "invalid_time",
	protocol.OperationTransfer:         movementFailures + " not_authorized insufficient_funds",
	protocol.OperationIssue:            movementFailures + " not_authorized limit_exceeded",
	protocol.OperationRedeem:           movementFailures + " insufficient_funds",
	protocol.OperationCreateAccount:    "limit_exceeded",
	protocol.OperationAddKey:           "invalid_key duplicate_key limit_exceeded",
	protocol.OperationRevokeKey:        "unknown_key last_key",
	protocol.OperationRegisterTrader:   "not_authorized invalid_key",
	protocol.OperationRegisterAsset:    "not_authorized invalid_definition duplicate_symbol",
	protocol.OperationListInstrument:   "not_authorized invalid_definition duplicate_symbol",
	protocol.OperationSetHalt:          "not_authorized unknown_instrument",
	protocol.OperationSetLimit:         "not_authorized unknown_trader invalid_amount",
	protocol.OperationSetMarket:        "not_authorized unknown_instrument invalid_amount",
	protocol.OperationSetHaltAll:       "not_authorized",
	protocol.OperationSetSuspension:    "not_authorized unknown_trader",

	protocol.OperationCancelKeyReplacement: "not_authorized unknown_key",
	protocol.OperationPlaceUniqueOrder:     orderFailures + " already_applied limit_exceeded not_authorized trader_suspended",
	protocol.OperationAmendOrder:           "unknown_order replace_mismatch invalid_quantity invalid_price notional_too_large self_trade insufficient_funds not_authorized",
	protocol.OperationSetAccountStatus:     "unknown_account not_authorized approval_pending",
	protocol.OperationSetHolder:            "unknown_asset not_authorized unknown_account limit_exceeded",
	protocol.OperationForceTransfer:        "unknown_asset not_authorized unknown_account invalid_amount insufficient_funds",
	protocol.OperationSetRole:              "not_authorized unknown_trader limit_exceeded approval_pending",
	protocol.OperationSetThreshold:         "not_authorized invalid_amount already_applied",
	protocol.OperationApprove:              "not_authorized invalid_time already_applied approval_pending",
	protocol.OperationOpenSession:          "invalid_time",
	protocol.OperationSessionRequest:       "not_authorized unknown_order already_applied",
}

// recordRareFailures causes the failures that random histories do not reach.
func recordRareFailures(t *testing.T) *recorder {
	genesis := protocoltest.NewGenesis()
	genesis.Traders[1].AccountCount = protocol.MaxAccountsPerTrader - 1
	var operations []protocol.Operation
	for index := range protocol.MaxKeysPerTrader {
		operations = append(operations, protocol.Operation{Kind: protocol.OperationCreateAccount},
			protocol.Operation{Kind: protocol.OperationAddKey, Key: protocoltest.DeriveKey("spare", index).PublicKey()})
	}
	r := newRecorder(t, genesis, 0)
	r.recordBatch([]history.Envelope{r.sealEnvelope(0, []protocol.Operation{
		{Kind: protocol.OperationIssue, Amount: math.MaxInt64},
		{Kind: protocol.OperationRevokeKey, Key: genesis.Traders[0].Key},
	}), r.sealEnvelope(1, operations)})
	return r
}

func TestEachResultOfEachOperationIsChecked(t *testing.T) {
	t.Parallel()
	unchecked := map[string]bool{}
	for kind, failures := range failuresByOperation {
		for result := range strings.FieldsSeq("ok " + failures) {
			unchecked[fmt.Sprintf("%v: %v", kind, result)] = true
		}
	}
	falsifyResults(t, recordRareFailures(t), unchecked)
	for seed := uint64(0); seed < 100 && len(unchecked) > 0; seed++ {
		falsifyResults(t, recordRandomHistory(t, seed, 100), unchecked)
		falsifyResults(t, recordUpgradedHistory(t, seed), unchecked)
		falsifyResults(t, recordControlledHistory(t, seed), unchecked)
		falsifyResults(t, recordRequestHistory(t, seed), unchecked)
		falsifyResults(t, recordAdministeredHistory(t, seed), unchecked)
		falsifyResults(t, recordRestrictedHistory(t, seed), unchecked)
	}
	require.Empty(t, unchecked)
}

// falsifyResults inverts, one at a time, the results that unchecked names, and removes them from it.
func falsifyResults(t *testing.T, r *recorder, unchecked map[string]bool) {
	require.Empty(t, r.check().Violations)
	for _, segment := range r.segments {
		for _, envelope := range segment.Envelopes {
			operations, _ := protocol.DecodeBody(nil, envelope.Body) // A malformed body has no results.
			for index, result := range envelope.Results {
				name := fmt.Sprintf("%v: %v", operations[index].Kind, result)
				if !unchecked[name] {
					continue
				}
				delete(unchecked, name)
				if envelope.Results[index] = protocol.ResultOK; result == protocol.ResultOK {
					envelope.Results[index] = protocol.ResultLimitExceeded
				}
				require.Equal(t, 1, r.check().ViolationCount, name)
				envelope.Results[index] = result
			}
		}
	}
}

// recordEdit falsifies a record, and reports whether its rule applies to that record.
type recordEdit func(*protocol.Record) bool

func incrementIf(condition bool, value *int64) bool {
	*value++
	return condition
}

func incrementLevel(levels []protocol.Level) bool {
	return len(levels) > 1 && incrementIf(true, &levels[1].Quantity)
}

func falsifyClosure(reason protocol.CloseReason) recordEdit {
	return func(r *protocol.Record) bool { return incrementIf(r.Closure.Reason == reason, &r.Closure.Remaining) }
}

func falsifyOutcome(status protocol.OutcomeStatus) recordEdit {
	return func(r *protocol.Record) bool {
		matches := r.Outcome.Status == status
		r.Outcome.Status = protocol.OutcomeApplied
		return matches
	}
}

var editsByRecordKind = map[protocol.RecordKind]map[string]recordEdit{
	protocol.RecordOutcome: {
		"over quota":  falsifyOutcome(protocol.OutcomeOverQuota),
		"key revoked": falsifyOutcome(protocol.OutcomeKeyRevoked),
		"unrevealed":  falsifyOutcome(protocol.OutcomeUnrevealed),
		"malformed":   falsifyOutcome(protocol.OutcomeMalformed),
		"assigned ID": func(r *protocol.Record) bool {
			for index := range r.Outcome.Creations {
				r.Outcome.Creations[index].ID++
			}
			return len(r.Outcome.Creations) > 0
		},
	},
	protocol.RecordOrderClosed: {
		"cancel":          falsifyClosure(protocol.CloseCancelled),
		"replace":         falsifyClosure(protocol.CloseReplaced),
		"expiry":          falsifyClosure(protocol.CloseExpired),
		"dead-man switch": falsifyClosure(protocol.CloseDeadManSwitch),
	},
	protocol.RecordFill: {
		"price":      func(r *protocol.Record) bool { return incrementIf(true, &r.Fill.Price) },
		"allocation": func(r *protocol.Record) bool { return incrementIf(r.Fill.Remaining > 0, &r.Fill.Quantity) },
		"fee":        func(r *protocol.Record) bool { return incrementIf(true, &r.Fill.Fee) },
	},
	protocol.RecordPosting: {
		"issuer account": func(r *protocol.Record) bool { return incrementIf(r.Posting.Account == 0, &r.Posting.Delta) },
		"fee account":    func(r *protocol.Record) bool { return incrementIf(r.Posting.Account == 1, &r.Posting.Delta) },
	},
	protocol.RecordWithholdingCharge: {
		"withholding fee due":  func(r *protocol.Record) bool { return incrementIf(true, &r.Charge.Due) },
		"withholding fee paid": func(r *protocol.Record) bool { return incrementIf(r.Charge.Paid < r.Charge.Due, &r.Charge.Paid) },
		"quota reduction": func(r *protocol.Record) bool {
			r.Charge.QuotaSlots++
			return r.Charge.Paid < r.Charge.Due
		},
	},
	protocol.RecordMarketData: {
		"reference price": func(r *protocol.Record) bool { return incrementIf(r.MarketData.Volume == 0, &r.MarketData.Price) },
		"imbalance":       func(r *protocol.Record) bool { return incrementIf(r.MarketData.Volume > 0, &r.MarketData.Imbalance) },
		"bids":            func(r *protocol.Record) bool { return incrementLevel(r.MarketData.Bids) },
		"asks":            func(r *protocol.Record) bool { return incrementLevel(r.MarketData.Asks) },
		"demand":          func(r *protocol.Record) bool { return incrementLevel(r.MarketData.Demand) },
		"supply":          func(r *protocol.Record) bool { return incrementLevel(r.MarketData.Supply) },
	},
}

func TestEachRuleThatShowsInARecordIsChecked(t *testing.T) {
	t.Parallel()
	for kind, edits := range editsByRecordKind {
		for name, edit := range edits {
			t.Run(name, func(t *testing.T) {
				r := recordRandomHistory(t, 1, 100)
				require.True(t, slices.ContainsFunc(r.segments, func(segment *history.Segment) bool { return editMatchingRecord(segment, kind, edit) }))
				requireFirstViolation(t, r.check(), findPromise(kind), kind.String())
			})
		}
	}
}

func TestLongCurvesAreSampledAsInProduction(t *testing.T) {
	r := newRecorder(t, protocoltest.NewGenesis(), 0)
	var operations []protocol.Operation
	for id := range int64(5 * protocol.MaxCurvePoints) {
		operations = append(operations, protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
			ClientOrderID: uint64(id), Account: protocol.AccountID(2 + id%2), Side: protocol.Side(id % 2), Price: 1 + id, Quantity: 1 + id,
		}})
	}
	r.recordBatch([]history.Envelope{r.sealEnvelope(1, operations)})
	require.Empty(t, r.check().Violations)
}
