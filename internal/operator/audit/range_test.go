package audit

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
)

// archivingCluster has snapshots every 20 batches and result segments of 40. Only matcher 0 archives inputs.
type archivingCluster struct {
	*matchertest.Cluster
	t             *testing.T
	store         *memorystore.Store
	archive       Archive
	matcherConfig matcher.Config
	matcher       *matcher.Matcher
}

func startArchivingCluster(t *testing.T, maxSpoolBytes int64) *archivingCluster {
	c := &archivingCluster{t: t, store: &memorystore.Store{}}
	stores := []objectstore.Store{c.store}
	c.Cluster = matchertest.NewCluster(t, func(environment *nodetest.Environment, config matcher.Config) node.Core {
		if config.Index > 0 {
			return matcher.New(config, environment)
		}
		c.matcherConfig = config
		c.matcherConfig.Archive = inputarchive.Policy{Stores: stores, SnapshotStride: 1, MaxSpoolBytes: maxSpoolBytes}
		return c.newMatcher(environment)
	}, stores...)
	c.archive = Archive{Genesis: c.Genesis, Network: c.Network, Stores: stores}
	return c
}

func (c *archivingCluster) newMatcher(environment *nodetest.Environment) node.Core {
	c.matcher = matcher.New(c.matcherConfig, environment)
	return c.matcher
}

func (c *archivingCluster) runUntilBatch(batch uint64) {
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return c.Gateways[0].Status().Batch >= batch }))
}

func (c *archivingCluster) auditRange(firstBatch, lastBatch uint64) *RangeReport {
	report, err := c.archive.AuditRange(c.t.Context(), Range{FirstBatch: firstBatch, LastBatch: lastBatch}, 2)
	require.NoError(c.t, err)
	return report
}

// alterFrame changes a byte of an object's last frame, and keeps its checksums valid.
func (c *archivingCluster) alterFrame(name string, distanceFromEnd int) {
	var altered []byte
	frames, _ := c.store.Get(name)
	for len(frames) > 0 {
		content, err := objectstore.ReadFrame(&frames, nil)
		if require.NoError(c.t, err); len(frames) == 0 {
			content[len(content)-distanceFromEnd] ^= 1
		}
		altered = objectstore.AppendFrame(altered, content)
	}
	require.NoError(c.t, c.store.Put(name, altered))
}

func TestEachDamagedObjectIsAFindingForItsBatchesOnly(t *testing.T) {
	c := startArchivingCluster(t, 0)
	c.runUntilBatch(110)
	require.Equal(t, &RangeReport{Range{FirstBatch: 15, LastBatch: 67}, 53, 53, 0, 106, []string{}}, c.auditRange(15, 67))

	c.alterFrame("inputs/000000000001", 70)
	c.store.Remove("inputs/000000000031")
	c.alterFrame("snapshots/000000000040", 1)
	c.store.Corrupt("results/0000/000000000041.segment", 2000)
	report := c.auditRange(1, 80)
	require.Len(t, report.Findings, 6)
	for i, expected := range []string{
		"batches 10 to 20 were not recomputed: .*missing or altered",
		"batches 31 to 40 were not recomputed: no store has inputs/000000000031",
		"the results of batches 41 to 60 were not verified: results/0000/000000000041.segment",
		"the snapshot of batch 40 is unusable: .* does not match its certificate",
		"batches 41 to 60 were not recomputed: no store has inputs/000000000031",
		"the results of batches 61 to 80 were not verified",
	} {
		require.Regexp(t, expected, report.Findings[i])
	}
	require.EqualValues(t, 9+10+20, report.RecomputedCount)
	require.Error(t, c.archive.Export(t.Context(), Trades, Range{FirstBatch: 1, LastBatch: 80}, &strings.Builder{}))
}

func TestRangeIsSelectedByNumberDateOrTime(t *testing.T) {
	c := startArchivingCluster(t, 0)
	selectRange := func(texts ...string) (Range, error) {
		var bounds [2]Bound
		for i, text := range texts {
			require.NoError(t, bounds[i].UnmarshalText([]byte(text)))
		}
		return c.archive.SelectRange(bounds[0], bounds[1])
	}
	_, err := selectRange()
	require.ErrorContains(t, err, "has no batch")
	c.runUntilBatch(70)
	header, err := c.archive.newResultReader().ReadHeader(17)
	require.NoError(t, err)
	for expected, texts := range map[[2]uint64][]string{
		{1, 40}: {"2030-01-01"}, {7, 40}: {"7"}, {17, 17}: {batchrange.FormatTime(header.TimeMS), batchrange.FormatTime(header.TimeMS)},
		{18, 30}: {batchrange.FormatTime(header.TimeMS + 1), "30"}, {1, 16}: {"2030-01-01T01:00:00+01:00", batchrange.FormatTime(header.TimeMS - 1)},
	} {
		selected, err := selectRange(texts...)
		require.NoError(t, err)
		require.Equal(t, expected, [2]uint64{selected.FirstBatch, selected.LastBatch})
	}
	for _, texts := range [][]string{{"2030-01-02"}, {"1", "2029-12-31"}, {"1", "41"}, {"1", "2030-01-01"}, {"9", "8"}} {
		_, err = selectRange(texts...)
		require.ErrorContains(t, err, "is empty or exceeds the archive, which has batches 1 (2030-01-01T")
	}
	require.ErrorContains(t, new(Bound).UnmarshalText([]byte("0")), "expected a batch number")
}

func (c *archivingCluster) listSpool() []string {
	directory, err := c.Directories[node.Matcher(0)].Sub("spool")
	require.NoError(c.t, err)
	names, err := directory.List()
	require.NoError(c.t, err)
	return names
}

// runStoreOutage makes the store unreachable from batch 25 to 105, and restarts the archiving matcher meanwhile.
func (c *archivingCluster) runStoreOutage() (spooledNames []string) {
	c.runUntilBatch(25)
	c.store.SetFault(memorystore.Unreachable)
	c.runUntilBatch(83)
	c.StopNode(node.Matcher(0))
	c.StartNode(node.Matcher(0), c.newMatcher)
	c.runUntilBatch(105)
	details := c.matcher.Status().Details.(matcher.Details)
	require.GreaterOrEqual(c.t, details.SnapshotBatch, uint64(80), "the logs are still pruned")
	require.Contains(c.t, details.Archive.Error, "connection refused")
	spooledNames = c.listSpool()
	c.store.SetFault(memorystore.NoFault)
	c.runUntilBatch(160)
	require.Empty(c.t, c.listSpool())
	return spooledNames
}

func TestInputsSurviveAStoreOutageAndARestart(t *testing.T) {
	c := startArchivingCluster(t, 0)
	require.Contains(t, c.runStoreOutage(), "inputs_000000000021")
	require.Empty(t, c.auditRange(1, 120).Findings)
}

func TestFullSpoolDropsInputsAndRecordsTheGap(t *testing.T) {
	c := startArchivingCluster(t, 50_000)
	spooledNames := c.runStoreOutage()
	require.NotContains(t, spooledNames, "inputs_000000000021")
	require.Contains(t, spooledNames, "inputs_000000000081")
	require.Regexp(t, `batches 21 to 40 were not recomputed: .*matcher:0 recorded a gap from batch 21 to \d+: "the spool exceeded its limit of 50000 bytes"`, c.auditRange(1, 40).String())
	require.Empty(t, c.auditRange(81, 120).Findings)
}

func TestBatchesAfterDamagedSnapshotsAreRecomputedFromAnEarlierOne(t *testing.T) {
	c := startArchivingCluster(t, 0)
	c.runUntilBatch(110)
	c.alterFrame("snapshots/000000000040", 1)
	c.store.Corrupt("snapshots/000000000060", 100)

	report := c.auditRange(65, 80)
	require.EqualValues(t, 16, report.RecomputedCount)
	require.Len(t, report.Findings, 2)
	require.Contains(t, report.Findings[0], "the snapshot of batch 60 is unusable")
	require.Regexp(t, "the snapshot of batch 40 is unusable: .* does not match its certificate", report.Findings[1])
	require.Len(t, c.auditRange(1, 80).Findings, 2)
}
