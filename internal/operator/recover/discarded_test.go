package recover

import (
	"fmt"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/history"
	ledgersnapshot "kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/operator/audit"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// planWithoutLastBatches runs to batch 75, and returns a plan from the archive that restores batch 40.
func (c *testCluster) planWithoutLastBatches() signedPlan {
	c.runUntilBatch(75)
	c.removeObjects(func(name string) bool { return name == "inputs/000000000041" })
	plan := buildSignedPlan(c.t, c.newRequest(LostEverything))
	require.EqualValues(c.t, 40, plan.Plan.LastBatch)
	return plan
}

// uploadPlanSnapshot does what the installation on a matcher did up to release 0.5.0.
func uploadPlanSnapshot(t *testing.T, network *protocol.Network, plan signedPlan, stores []objectstore.Store) {
	encoded := plan.Plan.Snapshot.encodeCertificate()
	certificate, err := snapshot.VerifyCertificate(network, encoded)
	require.NoError(t, err)
	content, err := storage.ReadFile(plan.files, snapshotName)
	require.NoError(t, err)
	frames := objectstore.AppendFrame(nil, encoded)
	for offset, length := range certificate.ListParts() {
		frames = objectstore.AppendFrame(frames, content[offset:offset+length])
	}
	for _, store := range stores {
		require.NoError(t, store.Put(fmt.Sprintf("snapshots/%012d", certificate.Batch()), frames))
	}
}

func TestAbandonedPlanLeavesOnlyItsMarkerInTheStores(t *testing.T) {
	t.Parallel()
	c, id := startCluster(t), node.Ledger(0)
	abandoned := c.planWithoutLastBatches()
	c.StopNode(id)
	expected := c.stores[0].ListAll()
	require.NoError(t, c.installPlan(abandoned, node.Matcher(0), memoryfs.New().Root()))
	marker := formatPlanMarker(c.Network, abandoned.Plan.GetRecovery())
	require.ElementsMatch(t, append(expected, "snapshots/"+marker), c.stores[0].ListAll())

	request := c.newRequest(LostEverything, id)
	request.AbandonedPlans = []string{marker}
	plan := buildSignedPlan(t, request)
	require.InDelta(t, 75, plan.Plan.LastBatch, 1)
	require.Equal(t, []string{marker}, plan.Plan.ReplacedMarkers)
	require.NoError(t, c.installPlan(plan, node.Matcher(0), memoryfs.New().Root()))
	c.requireRefusal(abandoned, node.Matcher(1), memoryfs.New().Root(), "a matcher holds another plan")
}

func TestAbandonedPlanVoidsNoSettledBatch(t *testing.T) {
	t.Parallel()
	c, id := startCluster(t), node.Ledger(0)
	abandoned := c.planWithoutLastBatches()
	c.StopNode(id)
	uploadPlanSnapshot(t, c.Network, abandoned, c.listStores())
	c.requireRefusal(abandoned, id, c.Directories[id], "the log has the settled batches 41 to")
	c.requireRefusal(buildSignedPlan(t, c.newRequest(LostEverything)), id, c.Directories[id], "the log has the settled batches 41 to")

	request, snapshotObject := c.newRequest(LostEverything, id), fmt.Sprintf("snapshots/%012d", abandoned.Plan.GetResumeBatch()-1)
	require.ErrorContains(t, tryBuildPlan(t, &request), "remove the object "+snapshotObject)
	c.removeObjects(func(name string) bool { return name == snapshotObject })
	plan := buildSignedPlan(t, request)
	require.InDelta(t, 75, plan.Plan.LastBatch, 1)
	require.NoError(t, c.installPlan(plan, id, c.Directories[id]))
}

func TestAbandonedPlanVoidsNoBatchOfAnOmittedStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(110)
	for _, name := range c.stores[0].ListAll() {
		if strings.Contains(name, "000000000041") || name == "snapshots/000000000080" {
			c.stores[0].Remove(name)
		}
	}
	request := c.newRequest(LostEverything)
	request.Stores = request.Stores[:1]
	uploadPlanSnapshot(t, c.Network, buildSignedPlan(t, request), request.Stores)
	require.ErrorContains(t, tryBuildPlan(t, new(c.newRequest(LostEverything))), "the archive has the settled batch 41, which an earlier plan voids")
}

func TestReplacedPlanVoidsNoBatchOfItsReplacement(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	replacement := c.planWithoutLastBatches()
	request := c.newRequest(LostEverything)
	request.StoppedAt = request.StoppedAt.Add(10 * time.Minute)
	abandoned, resumeBatch := buildSignedPlan(t, request), replacement.Plan.GetResumeBatch()
	c.restartFromPlan(replacement)
	c.runUntilBatch(resumeBatch + 65)

	// This network has adopted the abandoned plan, as it does from that plan's snapshot.
	require.Greater(t, abandoned.Plan.GetResumeBatch(), resumeBatch+65)
	expected := fmt.Sprintf("another recovery's settled batch %d", resumeBatch)
	require.ErrorContains(t, checkVoidArchive(request.Network, c.listStores(), 40), expected)
	require.NoError(t, checkVoidArchive(c.Network, c.listStores(), 40))

	lostSegment := fmt.Sprintf("%012d.segment", resumeBatch-40)
	c.removeObjects(func(name string) bool { return strings.HasSuffix(name, lostSegment) })
	require.ErrorContains(t, checkVoidArchive(request.Network, c.listStores(), 40), expected)
}

func TestInstallDiscardsWhatAMissedRecoveryVoids(t *testing.T) {
	t.Parallel()
	c, id := startCluster(t), node.Ledger(0)
	first, absentDirectory := c.planWithoutLastBatches(), c.Directories[id]
	c.restartFromPlan(first)
	c.runUntilBatch(first.Plan.GetResumeBatch() + 25)
	second := buildSignedPlan(t, c.newRequest(LostEverything, node.Ledger(1)))
	installation := c.newInstallation(second, id, absentDirectory)
	require.NoError(t, installation.Install(t.Context()))

	config := state.Config{Genesis: c.Genesis, Shards: c.Network.LatestPlacement().ListShards(id.Index)}
	restored, err := ledgersnapshot.Files{Directory: absentDirectory, Network: c.Network}.Restore(config, math.MaxUint64, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.LessOrEqual(t, restored.Batch(), first.Plan.LastBatch)
	for entry, err := range history.ScanEntries(absentDirectory) {
		require.NoError(t, err)
		require.NoError(t, entry.Certificate.Verify(installation.Network))
	}
}

func TestInstallRefusesToDiscardALogThatThePlannerHasNotRead(t *testing.T) {
	for _, lastBatch := range []uint64{6, 30} {
		request := newRequest()
		request.Genesis.Parameters.ReplicaCount = 1
		request.Loss, request.Network = LostEverything, protocoltest.NewNetwork(request.Genesis)
		for index := range 3 {
			addLedgerSource(t, request, index, 5)
		}
		addLedgerSource(t, request, 0, lastBatch)
		install := func(sources []Source) error {
			attempt := *request
			attempt.Network, attempt.Sources = request.Network.Clone(), sources
			plan := buildSignedPlan(t, attempt)
			require.EqualValues(t, 5, plan.Plan.LastBatch)
			installation := Installation{Genesis: request.Genesis, Network: request.Network.Clone(), Plan: plan.Plan, Files: plan.files, Target: request.Sources[3], OnBatch: request.OnBatch}
			return installation.Install(t.Context())
		}
		require.ErrorContains(t, install(request.Sources[:3]), "settled batches 6 to")
		require.NoError(t, install(request.Sources))
	}
}

func TestInstallRestoresARecomputedSegmentThatItPrunes(t *testing.T) {
	t.Parallel()
	const name = "results/0001/000000000041.segment"
	c := startCluster(t)
	c.runUntilBatch(150)
	c.removeObjects(func(other string) bool { return other == name })
	installation := c.newInstallation(buildSignedPlan(t, c.newRequest(LostEverything)), node.Ledger(0), memoryfs.New().Root())
	installation.IsPruning = true
	require.NoError(t, installation.Install(t.Context()))
	for _, store := range c.stores {
		archive, _, err := openResultArchive(c.Network, []objectstore.Store{store})
		require.NoError(t, err)
		_, err = archive.ReadBatch(41)
		require.NoError(t, err)
	}
}

func TestPlanRefusesAnAmendmentThatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	plan := c.planWithoutLastBatches()
	c.restartFromPlan(plan)
	c.runUntilBatch(plan.Plan.GetResumeBatch() + 25)
	request := c.newRequest(LostEverything)
	protocoltest.Amend(request.Network, 1000, protocol.SetParameters("reveal_window_ms", "180"))
	require.ErrorContains(t, tryBuildPlan(t, &request), "has missed a recovery")
}

func TestReplacedPlanVoidsNoArchivedInputsOfItsReplacement(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	replacement := c.planWithoutLastBatches()
	request := c.newRequest(LostEverything)
	request.StoppedAt = request.StoppedAt.Add(10 * time.Minute)
	abandoned, resumeBatch := buildSignedPlan(t, request), replacement.Plan.GetResumeBatch()
	c.restartFromPlan(replacement)
	c.runUntilBatch(resumeBatch + 25)
	require.Equal(t, resumeBatch+19, buildSignedPlan(t, c.newRequest(LostEverything)).Plan.LastBatch)

	uploadPlanSnapshot(t, request.Network, abandoned, c.listStores())
	expected := fmt.Sprintf("another recovery's settled batch %d", resumeBatch)
	next := c.newRequest(LostEverything)
	require.ErrorContains(t, tryBuildPlan(t, &next), expected)
	archive := audit.Archive{Genesis: c.Genesis, Network: protocoltest.NewNetwork(c.Genesis), Stores: newStoreGroup(c.listStores())}
	_, err := archive.SelectRange(audit.Bound{}, audit.Bound{})
	require.ErrorContains(t, err, expected)
}

func TestMatcherUploadsThePlansSnapshotOnlyOnceABatchHasSettled(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	plan := c.planWithoutLastBatches()
	name := fmt.Sprintf("snapshots/%012d", plan.Plan.GetResumeBatch()-1)
	c.restartFromPlan(plan)
	for _, id := range listMatchers(1, 6) {
		c.StopNode(id)
	}
	c.RunFor(10 * time.Second)
	require.NotContains(t, c.stores[0].ListAll(), name, "the plan may have been abandoned")
	for _, id := range listMatchers(1, 6) {
		c.StartNode(id, func(environment *nodetest.Environment) node.Core { return c.newCore(environment, id) })
	}
	c.runUntilBatch(plan.Plan.GetResumeBatch() + 15)
	require.Contains(t, c.stores[0].ListAll(), name)
}
