package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// recordMarketStream replaces the instrument sections of a history with bands, pauses and halts by the
// messages of a stream of instruments 0 and 1, which skips the batches without an update.
func recordMarketStream(t *testing.T, seed uint64) *recorder {
	r, subscribed := recordControlledHistory(t, seed), []uint32{0, 1}
	var afterBatch uint64
	for _, segment := range r.segments {
		settlement := &segment.Settlements[0]
		var updates []*kiwarav1.MarketUpdate
		for _, instrument := range subscribed {
			if update := buildMarketUpdate(settlement.Sections, instrument); update != nil {
				updates = append(updates, update)
			}
		}
		settlement.Sections = slices.DeleteFunc(settlement.Sections, func(section protocol.Section) bool { return section.Kind == protocol.SectionInstrument })
		if len(updates) > 0 {
			segment.MarketBatches = []history.MarketBatch{{
				AfterBatch: afterBatch, Batch: settlement.Batch, TimeMS: settlement.TimeMS, Markets: history.ConvertMarketUpdates(subscribed, updates),
			}}
			afterBatch = settlement.Batch
		}
		segment.CompleteThrough = afterBatch
	}
	return r
}

func buildMarketUpdate(sections []protocol.Section, instrument uint32) *kiwarav1.MarketUpdate {
	update, isFound := &kiwarav1.MarketUpdate{Instrument: instrument}, false
	var reader protocol.RecordReader
	for _, section := range sections {
		for reader.Reset(&section); section.Kind == protocol.SectionInstrument && section.ID == instrument && reader.Next(); {
			isFound = true
			switch reader.Kind {
			case protocol.RecordMarketData:
				update.Data = records.ConvertMarketData(&reader.MarketData)
			case protocol.RecordBandChanged:
				update.Band = records.ConvertBand(&reader.Band)
			case protocol.RecordHaltChanged:
				update.Halted = new(reader.Halted)
			case protocol.RecordSettingsChanged:
				update.SettingsChanged = true
			default:
			}
		}
	}
	if !isFound {
		return nil
	}
	return update
}

func TestMarketStreamWithBandsAndPausesHasNoViolation(t *testing.T) {
	t.Parallel()
	for seed := range uint64(9) {
		report := recordMarketStream(t, seed).check()
		require.Empty(t, report.Violations, "seed %d", seed)
		require.Positive(t, report.CheckedMarketUpdates)
	}
}

func TestWrongMarketUpdateIsReported(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		edit     func(*history.MarketUpdate)
		expected string
	}{
		"other data":       {func(u *history.MarketUpdate) { u.DataDigest *= 3 }, "has the market data"},
		"other digest":     {func(u *history.MarketUpdate) { u.DataDigest, u.Data = 3*u.DataDigest, nil }, "with the digest"},
		"missing data":     {func(u *history.MarketUpdate) { u.DataDigest = 0 }, "no market data"},
		"missing band":     {func(u *history.MarketUpdate) { u.HasBand = false }, "band reference"},
		"missing pause":    {func(u *history.MarketUpdate) { u.ReopeningTimeMS = 0 }, "reopening time 0"},
		"missing halt":     {func(u *history.MarketUpdate) { u.HasHalted = false }, "has halted false"},
		"missing settings": {func(u *history.MarketUpdate) { u.SettingsChanged = false }, "no settings_changed"},
	} {
		t.Run(name, func(t *testing.T) {
			r := recordMarketStream(t, 1)
			for _, segment := range r.segments {
				for _, message := range segment.MarketBatches {
					for index := range message.Markets {
						test.edit(&message.Markets[index])
					}
				}
			}
			requireFirstViolation(t, r.check(), PromiseClearingRule, test.expected)
		})
	}
}

func TestSkippedBatchWithMarketDataIsReported(t *testing.T) {
	t.Parallel()
	r := recordMarketStream(t, 1)
	delivered := slices.DeleteFunc(slices.Clone(r.segments), func(segment *history.Segment) bool { return segment.MarketBatches == nil })
	index := slices.IndexFunc(delivered, func(segment *history.Segment) bool { return segment.MarketBatches[0].Markets[0].DataDigest != 0 })
	skipped, next := delivered[index].MarketBatches[0], &delivered[index+1].MarketBatches[0]
	delivered[index].MarketBatches, next.AfterBatch = nil, skipped.AfterBatch
	for _, segment := range r.segments[:next.Batch-1] {
		segment.CompleteThrough = min(segment.CompleteThrough, skipped.AfterBatch)
	}
	report := r.check()
	requireFirstViolation(t, report, PromiseClearingRule, "no market data")
	require.Equal(t, skipped.Batch, report.Violations[0].Batch)
}
