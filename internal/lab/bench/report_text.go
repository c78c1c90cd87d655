package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// textTable has one column per phase, and one for the whole run.
type textTable struct {
	*tabwriter.Writer
	columns []Summary
}

func (t textTable) writeRow(label, format string, getValues func(*Summary) []any) {
	fmt.Fprint(t, label)
	for i := range t.columns {
		fmt.Fprintf(t, "\t"+format, getValues(&t.columns[i])...)
	}
	fmt.Fprintln(t)
}

func (l Latency) String() string {
	return fmt.Sprintf("%.0f / %.0f / %.0f / %.0f", l.P50, l.P99, l.P999, l.Max)
}

// WriteText writes r as a table, followed by its faults and violations.
func (r *Report) WriteText(writer io.Writer) error {
	table := textTable{tabwriter.NewWriter(writer, 0, 0, 3, ' ', 0), append(slices.Clone(r.Phases), r.Summary)}
	fmt.Fprintf(table, "%s, seed %d, %s mode, %d connections", r.Workload, r.Seed, r.RevealMode, r.Connections)
	for index, phase := range r.Phases {
		fmt.Fprintf(table, "\tphase %d (%.4g s)", index, phase.DurationSeconds)
	}
	fmt.Fprintln(table, "\twhole run")
	table.writeServiceRows(&r.Summary)
	table.writeTrafficRows()
	table.writeResourceRows(&r.Summary)
	fmt.Fprintln(table)
	if r.RefusedSubscribers > 0 {
		fmt.Fprintf(table, "the gateways refused %d market-data subscribers\n", r.RefusedSubscribers)
	}
	for _, fault := range r.Faults {
		fmt.Fprintln(table, fault)
	}
	for _, violation := range r.ViolationDetails {
		fmt.Fprintln(table, "violation:", violation)
	}
	fmt.Fprintf(table, "checked %d batches, %d operations, %d reads and %d market updates: %d violations\n",
		r.Checked.Batches, r.Checked.Operations, r.Checked.Reads, r.Checked.MarketUpdates, r.Violations)
	return table.Flush()
}

func (t textTable) writeServiceRows(total *Summary) {
	t.writeRow("operations/s: offered / settled", "%.0f / %.0f", func(s *Summary) []any { return []any{s.OfferedPerSecond, s.SettledPerSecond} })
	t.writeRow("ack ms: p50 / p99 / p99.9 / max", "%s", func(s *Summary) []any { return []any{s.AckMS} })
	t.writeRow("settle ms: p50 / p99 / p99.9 / max", "%s", func(s *Summary) []any { return []any{s.SettleMS} })
	t.writeRow("  market makers", "%s", func(s *Summary) []any { return []any{s.MarketMakers.SettleMS} })
	t.writeRow("  other traders", "%s", func(s *Summary) []any { return []any{s.OtherTraders.SettleMS} })
	t.writeRow("read ms: p50 / p99 / p99.9 / max", "%s", func(s *Summary) []any { return []any{s.ReadMS} })
	if total.MarketUpdatesPerSecond > 0 {
		t.writeRow("market data ms: p50 / p99 / p99.9 / max", "%s", func(s *Summary) []any { return []any{s.MarketDataMS} })
		t.writeRow("  updates/s", "%.0f", func(s *Summary) []any { return []any{s.MarketUpdatesPerSecond} })
	}
	if total.ColdStarts > 0 {
		t.writeRow("cold start ms: p50 / p99 / p99.9 / max", "%s", func(s *Summary) []any { return []any{s.ColdStartMS} })
		t.writeRow("  traders", "%d", func(s *Summary) []any { return []any{s.ColdStarts} })
	}
	t.writeRow("failed %: all / other traders / cancels / reads", "%.3f / %.3f / %.3f / %.3f", func(s *Summary) []any {
		return convertToPercent(s.FailedShare, s.OtherTraders.FailedShare, s.FailedCancelShare, s.FailedReadShare)
	})
	for _, reason := range slices.Sorted(maps.Keys(total.Failures)) {
		t.writeRow("  "+reason, "%d", func(s *Summary) []any { return []any{s.Failures[reason]} })
	}
	t.writeRow("acknowledged and lost", "%d", func(s *Summary) []any { return []any{s.AcknowledgedLost} })
	t.writeRow("refused % / rejected %", "%.3f / %.3f", func(s *Summary) []any { return convertToPercent(s.RefusedShare, s.RejectedShare) })
	t.writeRow("% held past a cut", "%.3f", func(s *Summary) []any { return convertToPercent(s.MissedCutShare) })
	t.writeRow("withholding fees: all / honest traders", "%d / %d", func(s *Summary) []any { return []any{s.WithholdingFees, s.HonestWithholdingFees} })
	t.writeRow("batch interval ms: mean / longest gap", "%.0f / %.0f", func(s *Summary) []any { return []any{s.BatchIntervalMS, s.MaxSettlementGapMS} })
	t.writeRow("most unsettled batches", "%d", func(s *Summary) []any { return []any{s.MaxUnsettledBatches} })
}

func (t textTable) writeTrafficRows() {
	const fourShares = "%.1f / %.1f / %.1f / %.1f"
	t.writeRow("per batch: fills / accounts", "%.0f / %.0f", func(s *Summary) []any { return []any{s.FillsPerBatch, s.AccountsPerBatch} })
	t.writeRow("% of fills on the hot account", "%.1f", func(s *Summary) []any { return convertToPercent(s.HotAccountFillShare) })
	t.writeRow("operations per signature", "%.2f", func(s *Summary) []any { return []any{s.OperationsPerSignature} })
	t.writeRow("% maker / cancel / marketable / resting", fourShares, func(s *Summary) []any {
		return convertToPercent(s.MarketMakerShare, s.CancelShare, s.MarketableShare, s.RestingShare)
	})
	t.writeRow("% withheld / late / duplicate / invalid", fourShares, func(s *Summary) []any {
		return convertToPercent(s.WithheldShare, s.LateRevealShare, s.DuplicateShare, s.InvalidShare)
	})
}

func (t textTable) writeResourceRows(total *Summary) {
	for _, role := range slices.Sorted(maps.Keys(total.CPUCores)) {
		t.writeRow(role+": cores / peak MiB / in all", "%.2f / %d / %d", func(s *Summary) []any {
			return []any{s.CPUCores[role], s.PeakRSSMB[role], s.TotalPeakRSSMB[role]}
		})
	}
	for _, role := range slices.Sorted(maps.Keys(total.DiskBytesPerOperation)) {
		t.writeRow(role+": bytes per operation, disk / sent", "%.0f / %.0f", func(s *Summary) []any {
			return []any{s.DiskBytesPerOperation[role], s.SentBytesPerOperation[role]}
		})
	}
	for _, stage := range slices.Sorted(maps.Keys(total.StagesMS)) {
		t.writeRow(stage+" ms: p50 / p99 (slowest p50)", "%.1f / %.1f (%.1f)", func(s *Summary) []any {
			latency := s.StagesMS[stage]
			return []any{latency.P50, latency.P99, latency.SlowestNodeP50}
		})
	}
}

func convertToPercent(shares ...float64) (percentages []any) {
	for _, share := range shares {
		percentages = append(percentages, 100*share)
	}
	return percentages
}

func (f FaultReport) String() string {
	effect, recovery := "observed", fmt.Sprintf("NOT back in service within %s", recoveryTimeout)
	if !f.Occurred {
		effect = "NOT observed"
	}
	if f.RecoveryMS != nil {
		recovery = fmt.Sprintf("back in service after %.0f ms", *f.RecoveryMS)
	}
	return fmt.Sprintf("fault: %s %s at %.4g s for %.4g s, %s (%s), %s", f.Kind, f.Node, f.AtSeconds, f.DurationSeconds, effect, f.Evidence, recovery)
}
