package checker

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// recordControlledHistory has narrow bands, a control in every other batch, and key replacements. Depending on seed,
// it has rules 2, rules 3, or an amendment from one to the other.
func recordControlledHistory(t *testing.T, seed uint64) *recorder {
	genesis := newLimitedGenesis(seed)
	genesis.BandPPM, genesis.Parameters.KeyReplacementDelayMS = 20_000, 4000
	if seed%3 != 1 {
		genesis.Parameters.RulesVersion = protocol.Rules2
	}
	r := newRecorder(t, genesis, seed)
	if seed%3 == 2 {
		protocoltest.Amend(r.network, 100, protocol.SetParameters("rules_version", "3"))
	}
	for index, trader := range []int{1, 2, 2, 3, 99, 0} {
		protocoltest.Amend(r.network, uint64(200+10*index), protocol.ReplaceTraderKey(fmt.Sprint(trader), protocoltest.DeriveKey("spare", 0).PublicKey().String()))
	}
	for r.drawsRules2 = true; len(r.segments) < 270; {
		envelopes := slices.DeleteFunc(r.drawEnvelopes(), func(envelope history.Envelope) bool { return envelope.Trader == 0 })
		if len(r.segments)%2 == 0 {
			envelopes = slices.Insert(envelopes, 0, r.sealEnvelope(0, []protocol.Operation{r.source.DrawControl()}))
		}
		r.recordBatch(envelopes)
	}
	return r
}

func TestControlsAreChecked(t *testing.T) {
	t.Parallel()
	for seed := range uint64(45) {
		require.Empty(t, recordControlledHistory(t, seed).check().Violations, "seed %d", seed)
	}
	for kind, edits := range map[protocol.RecordKind][]recordEdit{
		protocol.RecordOrderClosed:     {falsifyClosure(protocol.CloseDelisted), falsifyClosure(protocol.CloseSuspended)},
		protocol.RecordBandChanged:     {func(r *protocol.Record) bool { return incrementIf(r.Band.ReopeningTimeMS > 0, &r.Band.ReopeningTimeMS) }},
		protocol.RecordSettingsChanged: {func(r *protocol.Record) bool { return incrementIf(true, &r.Settings.PriceStep) }},
		protocol.RecordHaltChanged: {func(r *protocol.Record) bool {
			r.Halted = !r.Halted
			return true
		}},
		protocol.RecordStatusChanged: {func(r *protocol.Record) bool {
			return incrementIf(r.Status.ReplacementTimeMS > 0, &r.Status.ReplacementTimeMS)
		}},
	} {
		for _, edit := range edits {
			r := recordControlledHistory(t, 1)
			require.True(t, slices.ContainsFunc(r.segments, func(segment *history.Segment) bool { return editMatchingRecord(segment, kind, edit) }))
			requireFirstViolation(t, r.check(), findPromise(kind), kind.String())
		}
	}
}

func TestMissingControlRecordIsReported(t *testing.T) {
	for _, kind := range controlRecordKinds {
		r := recordControlledHistory(t, 1)
		for _, segment := range r.segments {
			editMatchingRecord(segment, kind, nil)
		}
		requireFirstViolation(t, r.check(), PromiseClearingRule, kind.String())
	}
}
