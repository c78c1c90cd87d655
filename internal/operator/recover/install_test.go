package recover

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/ledger/history"
	ledgersnapshot "kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestAmendmentsOfThePlanSelectItsKeys(t *testing.T) {
	request, newKey := newRequest(), protocoltest.DeriveKey("matcher", 99)
	genesisNetwork, member := request.Network.Clone(), request.Network.Matchers[3]
	addLedgerSource(t, request, 0, 1)
	member.Key, member.Address = newKey.PublicKey(), "127.0.0.1:1"
	protocoltest.Amend(request.Network, 90, request.Network.ProposeMemberChange(node.Matcher(3), member))
	request.Loss = LostEverything
	files := memoryfs.New().Root()
	report, err := BuildPlan(t.Context(), *request, files)
	require.NoError(t, err)
	plan := report.Plan
	install := func() error {
		installation := Installation{Genesis: request.Genesis, Network: genesisNetwork.Clone(), Plan: plan, Files: files, Target: Source{node.Gateway(0), memoryfs.New().Root()}}
		return installation.Install(t.Context())
	}
	signPlan := func(keys ...*signature.PrivateKey) {
		for _, key := range keys {
			require.NoError(t, plan.Sign(genesisNetwork, key))
		}
	}
	for signer := range 5 {
		signPlan(protocoltest.DeriveKey("matcher", signer))
	}
	require.Equal(t, 1, plan.CountMissingSignatures(genesisNetwork), "the replaced key does not count")

	// Release 0.4.0 has signed with the replaced key.
	for _, statement := range plan.listStatements(genesisNetwork) {
		require.NoError(t, statement.signatures.Sign(genesisNetwork, protocoltest.DeriveKey("matcher", 3), statement.keyBatch, statement.digest))
	}
	require.ErrorContains(t, install(), "matcher 3")
	signPlan(newKey)
	require.NoError(t, install())
}

func (c *testCluster) requireRefusal(plan signedPlan, id node.ID, directory storage.FS, expected string) {
	require.ErrorContains(c.t, c.installPlan(plan, id, directory), expected)
	network := protocoltest.NewNetwork(c.Genesis)
	require.NoError(c.t, governance.AdoptStored(network, directory))
	require.Empty(c.t, network.LiveAmendments(), "a refusal stores nothing")
}

func TestInstallRefusesAPlanThatTheNetworkHasRunPast(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(50)
	plan := buildSignedPlan(t, c.newRequest(LostEverything))
	c.restartFromPlan(plan)
	c.runUntilBatch(plan.Plan.GetResumeBatch() + 15)
	for _, id := range []node.ID{node.Matcher(0), node.Ledger(0)} {
		c.requireRefusal(plan, id, memoryfs.New().Root(), "the archive shows that the network has reached batch")
	}
}

func TestInstallRefusesAPlanThatAStoreOrLogContradicts(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(30)
	stale := buildSignedPlan(t, c.newRequest(LostEverything))
	c.runUntilBatch(70)
	for _, id := range []node.ID{node.Matcher(0), node.Ledger(0)} {
		c.requireRefusal(stale, id, memoryfs.New().Root(), "the archive has the settled batch 21, which the plan voids")
	}

	request := c.newRequest(LostEverything)
	first := buildSignedPlan(t, request)
	request = c.newRequest(LostEverything)
	request.StoppedAt = request.StoppedAt.Add(time.Minute)
	second := buildSignedPlan(t, request)
	require.NoError(t, c.installPlan(first, node.Matcher(0), memoryfs.New().Root()))
	for _, id := range []node.ID{node.Matcher(1), node.Ledger(0)} {
		c.requireRefusal(second, id, memoryfs.New().Root(), "a matcher holds another plan")
	}
	uploadPlanSnapshot(t, c.Network, first, c.listStores())
	c.requireRefusal(second, node.Ledger(0), memoryfs.New().Root(), "unlike the plan's")

	c.removeObjects(func(string) bool { return true })
	c.StopNode(node.Ledger(0))
	c.requireRefusal(stale, node.Ledger(0), c.Directories[node.Ledger(0)], "the log has the settled batches 21 to")
}

// openLog opens the only log of a stopped ledger node.
func (c *testCluster) openLog(source Source) *ledgerLog {
	archive, _, err := openResultArchive(c.Network, c.listStores())
	require.NoError(c.t, err)
	logs, err := openLogs(c.Network, source, archive)
	require.NoError(c.t, err)
	return logs[0]
}

func damageRecord(t *testing.T, directory storage.FS, entry *ledgerrpc.Entry) {
	names, err := directory.List()
	require.NoError(t, err)
	file, err := directory.Open(names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") })])
	require.NoError(t, err)
	content, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt32))
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, 16), int64(bytes.Index(content, entry.Certificate.Header.SliceRoot[:])))
	require.NoError(t, errors.Join(err, file.Sync()))
}

func TestInstallStoresRecomputedBatchesInTheMiddleOfALog(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(18)
	c.StopNode(node.Ledger(0))
	intact, survivor := c.openLog(Source{node.Ledger(0), c.Directories[node.Ledger(0)]}), Source{node.Ledger(0), memoryfs.New().Root()}
	// The survivor lacks batches 9 and 10, and its record of batch 5 is damaged.
	log, expected := c.openLog(survivor), map[uint64]*ledgerrpc.Entry{}
	for batch := uint64(1); batch <= 14; batch++ {
		entry, err := intact.Read(batch)
		if require.NoError(t, err); batch < 9 || batch > 10 {
			require.NoError(t, log.StartVolume(batch))
			log.Append(entry)
			require.NoError(t, log.Sync())
		}
		expected[batch] = entry
	}
	require.NoError(t, log.Close())
	damageRecord(t, survivor.FS, expected[5])

	request := c.newRequest(LostLedger, listMatchers(1, 3)...)
	request.Stores, request.Sources = nil, append(request.Sources, survivor)
	require.NoError(t, c.installPlan(buildSignedPlan(t, request), survivor.Node, survivor.FS))
	log = c.openLog(survivor)
	for batch, entry := range expected {
		stored, err := log.Read(batch)
		require.NoError(t, err)
		require.Equal(t, entry.Slices, stored.Slices)
		require.NoError(t, stored.Certificate.Verify(c.Network))
	}
}

func TestInstallLeavesAPrunedLogASnapshot(t *testing.T) {
	t.Parallel()
	for _, removedPrefix := range []string{"inputs/", "snapshots/"} {
		c, id := startCluster(t), node.Ledger(0)
		c.runUntilBatch(70)
		c.StopNode(id)
		c.runUntilBatch(75)
		plan := buildSignedPlan(t, c.newRequest(LostEverything))
		log := c.openLog(Source{id, c.Directories[id]})
		files := ledgersnapshot.Files{Directory: log.directory, Network: c.Network}
		require.NoError(t, errors.Join(log.Prune(41), log.Close(), files.RemoveAfter(0)))
		c.removeObjects(func(name string) bool { return strings.HasPrefix(name, removedPrefix) })

		require.NoError(t, c.installPlan(plan, id, c.Directories[id]))
		restored, err := files.Restore(state.Config{Genesis: c.Genesis, Shards: log.shards}, plan.Plan.LastBatch, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.EqualValues(t, 40, restored.Batch())
	}
}

func TestInstallChangesNothingInAnUnreadableLog(t *testing.T) {
	t.Parallel()
	for _, firstBatch := range []uint64{1, 41} {
		c, id, disk := startCluster(t), node.Ledger(0), memoryfs.New()
		c.runUntilBatch(70)
		c.StopNode(id)
		plan := buildSignedPlan(t, c.newRequest(LostEverything))
		intact, log := c.openLog(Source{id, c.Directories[id]}), c.openLog(Source{id, disk.Root()})
		for batch := uint64(1); batch <= 50; batch++ {
			entry, err := intact.Read(batch)
			require.NoError(t, err)
			log.Append(entry)
		}
		require.NoError(t, errors.Join(log.Sync(), log.Prune(firstBatch), log.Close()))

		disk.UnreadablePrefix = "000000000001.log"
		installation := c.newInstallation(plan, id, disk.Root())
		installation.IsPruning = true
		err := installation.Install(t.Context())
		stored, readErr := governance.ReadStored(disk.Root())
		require.NoError(t, readErr)
		require.Empty(t, stored, "a refusal stores nothing: %v", err)
		require.ErrorContains(t, err, "has read errors")

		disk.UnreadablePrefix = ""
		require.NoError(t, c.installPlan(plan, id, disk.Root()))
	}
}

func TestRecoveryCopiesNoVoidRecord(t *testing.T) {
	t.Parallel()
	c, id := startCluster(t), node.Ledger(0)
	c.runUntilBatch(25)
	first := buildSignedPlan(t, c.newRequest(LostEverything))
	c.StopNode(id)
	absent := Source{id, c.Directories[id]}
	c.restartFromPlan(first)
	c.runUntilBatch(first.Plan.GetResumeBatch() + 15)
	// Under release 0.4.0, the absent node appends placeholders after its void records.
	log := c.openLog(absent)
	require.Greater(t, log.LastBatch(), first.Plan.LastBatch)
	for batch := log.LastBatch() + 1; batch < first.Plan.GetResumeBatch(); batch++ {
		log.Append(ledgerrpc.FindPlaceholder(c.Network, batch).SelectShards(log.shards))
	}
	require.NoError(t, errors.Join(log.Sync(), log.Close()))
	c.removeObjects(func(name string) bool { return strings.HasSuffix(name, "000000000001.segment") })

	request := c.newRequest(LostEverything)
	request.Sources = []Source{absent}
	second := buildSignedPlan(t, request)
	for _, result := range second.Plan.Results {
		require.Nil(t, c.Network.FindRecovery(result.Header.Batch))
	}
	// The plan has a batch of the lost segment, so the installation uploads that segment.
	entry, err := c.openLog(absent).Read(1)
	require.NoError(t, err)
	second.Plan.Results = slices.Insert(second.Plan.Results, 0, entry.Certificate)
	require.NoError(t, storage.WriteFile(second.files, formatResultName(1), entry.EncodeParts()...))
	require.NoError(t, c.installPlan(second, id, absent.FS))
	archive, _, err := openResultArchive(protocoltest.NewNetwork(c.Genesis), c.listStores())
	require.NoError(t, err)
	_, err = archive.ReadEntry(first.Plan.LastBatch, log.shards)
	require.NoError(t, err)
	_, err = archive.ReadEntry(first.Plan.LastBatch+1, log.shards)
	require.Error(t, err, "a network without the recovery would accept the void result")
}

func TestPlanIsInstalledOnAMatcherOnce(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(25)
	plan := buildSignedPlan(t, c.newRequest(LostEverything))
	planDirectory, keyDirectory := ReceiptDirectory{"plan", plan.files}, ReceiptDirectory{"key", memoryfs.New().Root()}
	fullDisk := memoryfs.New()
	fullDisk.SetCapacity(0)
	unwritable := ReceiptDirectory{"unwritable", fullDisk.Root()}
	installWithoutStores := func(index int, target storage.FS, directories ...ReceiptDirectory) error {
		installation := c.newInstallation(plan, node.Matcher(index), target)
		installation.Stores, installation.ReceiptDirectories = nil, directories
		return installation.Install(t.Context())
	}
	require.ErrorContains(t, installWithoutStores(0, memoryfs.New().Root(), unwritable), "cannot record the installation")
	require.Error(t, installWithoutStores(0, fullDisk.Root(), planDirectory, keyDirectory))
	require.NoError(t, installWithoutStores(0, memoryfs.New().Root(), planDirectory, unwritable, keyDirectory), "a failed installation may be repeated")
	require.NoError(t, installWithoutStores(1, memoryfs.New().Root(), planDirectory))
	for _, survivor := range []ReceiptDirectory{planDirectory, keyDirectory} {
		target := memoryfs.New().Root()
		require.ErrorContains(t, installWithoutStores(0, target, survivor), "has been installed on this matcher before")
		names, err := target.List()
		require.NoError(t, err)
		require.Empty(t, names)
	}
}

func TestReplacedKeyDoesNotUseUpTheInstallation(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(25)
	plan, id := buildSignedPlan(t, c.newRequest(LostEverything)), node.Matcher(0)
	for _, isReplaced := range []bool{true, false} {
		installation := c.newInstallation(plan, id, memoryfs.New().Root())
		if isReplaced {
			installation.Key = protocoltest.DeriveKey("previous", 0)
		}
		require.NoError(t, installation.Install(t.Context()))
		hasVoteLog, err := store.HasVoteLog(installation.Target.FS)
		require.NoError(t, err)
		require.Equal(t, !isReplaced, hasVoteLog)
	}
}

func TestInstalledBatchesAreIndexedWithoutAPause(t *testing.T) {
	t.Parallel()
	c, id := startCluster(t), node.Ledger(0)
	c.runUntilBatch(25)
	request := c.newRequest(LostEverything)
	request.StoppedAt = request.StoppedAt.Add(10 * time.Minute)
	plan := buildSignedPlan(t, request)
	c.restartFromPlan(plan)
	c.runUntilSettled(plan.Plan.GetResumeBatch() + 5)
	names, err := c.Directories[id].List()
	require.NoError(t, err)
	indexNames := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".index") })
	require.GreaterOrEqual(t, uint64(len(indexNames))+2, plan.Plan.GetResumeBatch()/history.MaxIndexOffsets)
}
