package audit

import (
	"errors"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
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

func startArchivingCluster(t *testing.T, maxSpoolBytes int64, options ...func(*protocol.Parameters)) *archivingCluster {
	c := &archivingCluster{t: t, store: &memorystore.Store{}}
	stores := []objectstore.Store{c.store}
	c.Cluster = matchertest.NewClusterWithGenesis(t, matchertest.NewGenesis(options...), func(environment *nodetest.Environment, config matcher.Config) node.Core {
		if config.Index > 0 {
			return matcher.New(config, environment)
		}
		c.matcherConfig = config
		c.matcherConfig.Archive = inputarchive.Policy{Stores: stores, SnapshotStride: 1, MaxSpoolBytes: maxSpoolBytes}
		return c.newMatcher(environment)
	}, stores...)
	c.archive = Archive{Genesis: c.Genesis, Network: c.Network, Stores: &objectstore.Group{Stores: stores}}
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
	t.Parallel()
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
	t.Parallel()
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
// It calls beforeRecovery before the store answers again.
func (c *archivingCluster) runStoreOutage(beforeRecovery func()) (spooledNames []string) {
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
	beforeRecovery()
	c.store.SetFault(memorystore.NoFault)
	c.runUntilBatch(160)
	require.Empty(c.t, c.listSpool())
	return spooledNames
}

func TestInputsSurviveAStoreOutageAndARestart(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t, 0)
	require.Contains(t, c.runStoreOutage(func() {}), "inputs_000000000021")
	require.Empty(t, c.auditRange(1, 120).Findings)
}

func TestFullSpoolLosesNoInputs(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t, 50_000)
	spooledNames := c.runStoreOutage(func() {})
	require.Contains(t, spooledNames, "inputs_000000000021")
	require.Contains(t, spooledNames, "inputs_000000000081")
	require.NotContains(t, spooledNames, "snapshots_000000000040")
	require.Empty(t, c.auditRange(1, 120).Findings)
}

func TestLostSpooledInputsAreRecordedAsAGap(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t, 0)
	c.runStoreOutage(func() {
		directory, err := c.Directories[node.Matcher(0)].Sub("spool")
		require.NoError(t, err)
		require.NoError(t, directory.Remove("inputs_000000000021"))
	})
	require.Regexp(t, `batches 21 to \d+ were not recomputed: .*matcher:0 recorded a gap from batch 21 to \d+: "the spooled file is unreadable`, c.auditRange(1, 40).String())
	require.Empty(t, c.auditRange(81, 120).Findings)
}

func TestBatchesAfterDamagedSnapshotsAreRecomputedFromAnEarlierOne(t *testing.T) {
	t.Parallel()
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

// requireSameResultOrError fails each of the store's reads in turn. attempt must then give an error, or the result that it gives without a failure.
func (c *archivingCluster) requireSameResultOrError(attempt func() (any, error)) {
	var readCount, failedRead atomic.Int64
	c.store.OnRead = func(string) error {
		if readCount.Add(1) == failedRead.Load() {
			return storage.ErrUnavailable
		}
		return nil
	}
	expected, err := attempt()
	require.NoError(c.t, err)
	errorCount := 0
	for range readCount.Swap(0) {
		failedRead.Add(1)
		if actual, err := attempt(); err != nil {
			require.ErrorIs(c.t, err, storage.ErrUnavailable)
			errorCount++
		} else {
			require.Equal(c.t, expected, actual, "read %d failed", failedRead.Load())
		}
		readCount.Store(0)
	}
	require.Positive(c.t, errorCount)
}

func TestFailedReadIsNeitherAFindingNorTheEndOfTheArchive(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t, 0)
	c.runUntilBatch(75)
	c.requireSameResultOrError(func() (any, error) {
		batches, err := c.archive.SelectRange(Bound{Batch: 25}, Bound{})
		if err != nil {
			return nil, err
		}
		return c.archive.AuditRange(t.Context(), batches, 1)
	})
	c.requireSameResultOrError(func() (any, error) {
		report, err := recover.BuildPlan(t.Context(), recover.Request{
			Loss: recover.LostEverything, Genesis: c.Genesis, Network: c.Network.Clone(), Stores: c.archive.Stores.Stores,
			StoppedAt: time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC), OnBatch: func(uint64) {},
		}, memoryfs.New().Root())
		if err != nil {
			return nil, err
		}
		require.Greater(t, report.Plan.LastBatch, uint64(40), "some batches come from their inputs")
		return report.Plan.ComputeDigest(c.Network), nil
	})
}

// exhaustedFS cannot open a file for reading, or create one in the spool, while isExhausted is set.
type exhaustedFS struct {
	storage.FS
	isExhausted *bool
	name        string
}

func (f exhaustedFS) Sub(name string) (storage.FS, error) {
	directory, err := f.FS.Sub(name)
	return exhaustedFS{directory, f.isExhausted, name}, err
}

func (f exhaustedFS) Open(name string) (storage.File, error) {
	if *f.isExhausted {
		return nil, syscall.EMFILE
	}
	return f.FS.Open(name)
}

func (f exhaustedFS) Create(name string) (storage.File, error) {
	if *f.isExhausted && f.name == "spool" {
		return nil, syscall.EMFILE
	}
	return f.FS.Create(name)
}

func TestMatcherWithoutFileDescriptorsDropsNoInput(t *testing.T) {
	t.Parallel()
	c, isExhausted := startArchivingCluster(t, 0), false
	c.runUntilBatch(5)
	c.matcherConfig.FS = exhaustedFS{FS: c.matcherConfig.FS, isExhausted: &isExhausted}
	c.StopNode(node.Matcher(0))
	c.StartNode(node.Matcher(0), c.newMatcher)
	c.runUntilBatch(15)
	c.store.SetFault(memorystore.Unreachable)
	c.runUntilBatch(45)
	require.NotEmpty(t, c.listSpool())
	c.store.SetFault(memorystore.NoFault)
	isExhausted = true
	c.runUntilBatch(75)
	isExhausted = false
	c.runUntilBatch(120)
	require.Empty(t, c.auditRange(1, 80).Findings)
}

func TestOpenEndedRangeNeedsEveryStore(t *testing.T) {
	c, silent := startArchivingCluster(t, 0), &memorystore.Store{}
	c.runUntilBatch(75)
	silent.SetFault(memorystore.Unreachable)
	c.archive.Stores = &objectstore.Group{Stores: []objectstore.Store{silent, c.store}}
	_, err := c.archive.SelectRange(Bound{}, Bound{})
	require.ErrorContains(t, err, "the archive's last batch is unknown")
	selected, err := c.archive.SelectRange(Bound{}, Bound{Batch: 30})
	require.NoError(t, err)
	require.Equal(t, Range{FirstBatch: 1, LastBatch: 30}, selected)
}

func TestRangeOfSkippedBatchesIsAFinding(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	protocoltest.Amend(network, 451, protocol.Recovery{LastBatch: 20}.Change())
	archive := Archive{Network: network, Stores: &objectstore.Group{Stores: []objectstore.Store{&memorystore.Store{}}}}
	report, err := archive.AuditRange(t.Context(), Range{FirstBatch: 200, LastBatch: 300}, 1)
	require.NoError(t, err)
	require.Len(t, report.Findings, 1)
}

// Each chain is complete in itself, and they meet at a snapshot, where a span starts.
func TestArchiveOfTwoChainsIsAFinding(t *testing.T) {
	t.Parallel()
	c, second := startArchivingCluster(t, 0), startArchivingCluster(t, 0)
	second.StopNode(node.Gateway(1))
	c.runUntilBatch(70)
	second.runUntilBatch(110)
	for _, name := range second.store.ListAll() {
		if path.Base(name) >= "000000000040" {
			content, err := second.store.Get(name)
			require.NoError(t, errors.Join(err, c.store.Put(name, content)))
		}
	}
	report := c.auditRange(1, 80)
	require.Len(t, report.Findings, 1)
	require.Contains(t, report.Findings[0], "batch 41 follows header")
	require.EqualValues(t, 79, report.VerifiedCount)
	require.ErrorContains(t, c.archive.Export(t.Context(), Trades, Range{FirstBatch: 1, LastBatch: 80}, &strings.Builder{}), "batch 41 follows header")
}

func TestResultThatARecoveryDidNotRestoreBreaksTheChain(t *testing.T) {
	network, header := protocoltest.NewNetwork(protocoltest.NewGenesis()), protocol.ResultHeader{Batch: 20}
	protocoltest.Amend(network, 451, protocol.Recovery{LastBatch: 20, ResultDigest: header.Digest(network)}.Change())
	require.NoError(t, (&hashChain{network: network}).appendHeader(&header))
	header.TimeMS++
	require.ErrorContains(t, (&hashChain{network: network}).appendHeader(&header), "a disaster recovery has restored")
}
