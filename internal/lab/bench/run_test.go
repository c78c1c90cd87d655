package bench

import (
	"encoding/json"
	"log/slog"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
)

func newSmallOptions(t *testing.T, executable string, durationSeconds float64) Options {
	load := workload.New("small", workload.Phase{DurationSeconds: durationSeconds, Rate: 200})
	load.Connections, load.ReadsPerSecond, load.HotAccountFillShare = 8, 20, 0.5
	load.WithheldShare, load.LateRevealShare, load.DuplicateShare = 0.05, 0.05, 0.05
	return Options{
		Workload: load, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), GeneratorCount: 2, EvidenceDirectory: t.TempDir(),
		Cluster: cluster.Options{Executable: executable, LedgerCount: 3},
	}
}

func TestRun(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)

	t.Run("faults occur and the history is checked", func(t *testing.T) {
		t.Parallel()
		clustertest.ReserveCPU(t)
		options := newSmallOptions(t, executable, 7)
		addFault := func(atSeconds, durationSeconds float64, kind workload.FaultKind, target workload.TargetKind, index int) {
			options.Workload.Faults = append(options.Workload.Faults, workload.Fault{
				AtSeconds: atSeconds, DurationSeconds: durationSeconds, Kind: kind, Target: workload.Target{Kind: target, Index: index},
			})
		}
		addFault(0, 4, "wrong-result", workload.TargetMatcher, 3)
		addFault(0, 4, workload.FaultSlow, workload.TargetLedger, 2)
		addFault(1, 1, workload.FaultKill, workload.TargetGateway, 0)
		addFault(2, 1, workload.FaultRollback, workload.TargetShard, 0)
		addFault(5, 100, workload.FaultPause, workload.TargetLeader, 0)
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		var text strings.Builder
		require.NoError(t, report.WriteText(&text))
		require.NoError(t, report.Err(), text.String())
		require.Contains(t, text.String(), ": 0 violations")
		require.Positive(t, report.Checked.Operations)
		require.Positive(t, report.Checked.Reads)
		if runtime.GOOS == "linux" {
			require.Positive(t, report.SentBytesPerOperation["gateway"])
		}
		require.Len(t, report.Faults, len(options.Workload.Faults))
		for _, fault := range report.Faults {
			require.True(t, fault.Occurred && fault.RecoveryMS != nil, fault.String())
		}
		requireStableFields(t, report)
	})

	t.Run("client faults occur and stay out of the figures", func(t *testing.T) {
		t.Parallel()
		clustertest.ReserveCPU(t)
		options := newSmallOptions(t, executable, 5)
		options.Cluster.GatewayCount = 1
		// With the defaults, a stall of the machine leaves all of a short fault's envelopes unrevealed or refused.
		options.Workload.Parameters = []byte(`{"reveal_window_ms": 2000, "max_unsettled_batches": 100, "max_expiry_batches": 1000}`)
		for i, kind := range []workload.FaultKind{workload.FaultMassCancel, workload.FaultDust, workload.FaultRejectFlood, workload.FaultSweep} {
			options.Workload.Faults = append(options.Workload.Faults, workload.Fault{
				AtSeconds: float64(i), DurationSeconds: 0.5, Kind: kind, Target: workload.Target{Kind: workload.TargetClient},
			})
		}
		for i, kind := range []workload.FaultKind{workload.FaultCancelFlood, workload.FaultGrowingFlood, workload.FaultChangingFlood} {
			options.Workload.Faults = append(options.Workload.Faults, workload.Fault{
				AtSeconds: float64(i) + 0.5, DurationSeconds: 0.4, Kind: kind, Target: workload.Target{Kind: workload.TargetClient}, TraderCount: 1,
			})
		}
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.NoError(t, report.Err())
		require.Len(t, report.Faults, len(options.Workload.Faults))
		require.InEpsilon(t, 200, report.OfferedPerSecond, 0.2)
	})

	t.Run("another fault of the node is no evidence", func(t *testing.T) {
		t.Parallel()
		options := newSmallOptions(t, executable, 2)
		running := clustertest.Start(t, options.buildClusterOptions())
		require.NoError(t, running.Admin(node.Matcher(0)).SetFaults(t.Context(), admin.Faults{Behavior: "flood"}))
		hasOccurred := func(kind workload.FaultKind) bool {
			_, occurred := (&injector{cluster: running}).getEffect(kind, node.Matcher(0)).collectEvidence(t.Context())
			return occurred
		}
		require.Eventually(t, func() bool { return hasOccurred("flood") }, recoveryTimeout, statusPollInterval)
		require.False(t, hasOccurred(workload.FaultPartition))
	})

	t.Run("a second run on an existing cluster contradicts the genesis", func(t *testing.T) {
		t.Parallel()
		options := newSmallOptions(t, executable, 1)
		options.GenesisPath = clustertest.Start(t, options.buildClusterOptions()).GenesisPath()
		first, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.NoError(t, first.Err())
		second, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.ErrorContains(t, second.Err(), "violations")
		require.Equal(t, second.Violations, second.Phases[0].Violations)
		require.Empty(t, first.EvidenceDirectory)
		require.FileExists(t, filepath.Join(second.EvidenceDirectory, reportFileName))
		require.NotEmpty(t, printSavedHistory(t, second.EvidenceDirectory, history.Filter{Batch: &second.ViolationDetails[0].Batch}))

		options.Workload.Accounts++
		_, err = Run(t.Context(), options)
		require.ErrorContains(t, err, "--write-genesis")
	})
}

// requireStableFields checks the JSON names that scripts rely on.
func requireStableFields(t *testing.T, report *Report) {
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(encoded, &fields))
	for name := range strings.FieldsSeq(`offered_per_s settled_per_s failed_share rejected_share ack_ms settle_ms
		market_makers other_traders fills_per_batch accounts_per_batch hot_account_fill_share operations_per_signature
		max_settlement_gap_ms max_unsettled_batches cpu_cores peak_rss_mb
		disk_bytes_per_operation sent_bytes_per_operation violations`) {
		require.Contains(t, fields, name)
		require.Contains(t, fields["phases"].([]any)[0], name)
	}
}

func TestConflictingOptionsAreNamed(t *testing.T) {
	for expected, edit := range map[string]func(*Options){
		"--listen requires --genesis":        func(o *Options) { o.ListenAddress = "127.0.0.1:0" },
		"--generators is 9, expected 0 to 8": func(o *Options) { o.GeneratorCount = 9 },
		"cannot be injected":                 func(o *Options) { o.GenesisPath, o.Workload.Faults = "genesis.json", make([]workload.Fault, 1) },
	} {
		options := newSmallOptions(t, "", 1)
		edit(&options)
		require.ErrorContains(t, options.validate(), expected)
	}
}

func TestRunFailsUnlessEachFaultOccurredAndItsNodeRecovered(t *testing.T) {
	getError := func(fault FaultReport) error { return (&Report{Faults: []FaultReport{fault}}).Err() }
	require.NoError(t, getError(FaultReport{Occurred: true, RecoveryMS: new(0.0)}))
	require.ErrorContains(t, getError(FaultReport{RecoveryMS: new(0.0)}), "NOT observed")
	require.ErrorContains(t, getError(FaultReport{Occurred: true}), "NOT back in service")
}

func TestRunFailsIfAnHonestTraderIsCharged(t *testing.T) {
	require.NoError(t, (&Report{Summary: Summary{WithholdingFees: 9}}).Err())
	require.ErrorContains(t, (&Report{Summary: Summary{WithholdingFees: 9, HonestWithholdingFees: 2}}).Err(), "charged 2 units")
}
