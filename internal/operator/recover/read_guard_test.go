package recover

import (
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// faultyFS fails with EIO the read that brings remainingCount to 0.
type faultyFS struct {
	storage.FS
	remainingCount *atomic.Int64
}

func (d faultyFS) Open(name string) (storage.File, error) {
	file, err := d.FS.Open(name)
	return faultyFile{file, d.remainingCount}, err
}

func (d faultyFS) Sub(name string) (storage.FS, error) {
	directory, err := d.FS.Sub(name)
	return faultyFS{directory, d.remainingCount}, err
}

func (d faultyFS) OpenSub(name string) (storage.FS, error) {
	directory, err := d.FS.OpenSub(name)
	return faultyFS{directory, d.remainingCount}, err
}

type faultyFile struct {
	storage.File
	remainingCount *atomic.Int64
}

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.remainingCount.Add(-1) == 0 {
		return 0, &fs.PathError{Op: "read", Path: "file", Err: syscall.EIO}
	}
	return f.File.ReadAt(buffer, offset)
}

// forEachFailedRead calls run with a wrapper that fails the first read, then the second, and so on, until run needs fewer reads.
func forEachFailedRead(stride int64, run func(wrap func(storage.FS) storage.FS)) {
	var remainingCount atomic.Int64
	for readNumber := int64(1); remainingCount.Load() <= 0; readNumber += stride {
		remainingCount.Store(readNumber)
		run(func(directory storage.FS) storage.FS { return faultyFS{directory, &remainingCount} })
	}
}

// requireNoReadErrorChangesThePlan takes a function that returns equal requests with one source.
func requireNoReadErrorChangesThePlan(t *testing.T, stride int64, newRequest func() Request) {
	request := newRequest()
	expected := buildSignedPlan(t, request).Plan.ComputeDigest(request.Network)
	forEachFailedRead(stride, func(wrap func(storage.FS) storage.FS) {
		request := newRequest()
		request.Sources[0].FS = wrap(request.Sources[0].FS)
		if report, err := BuildPlan(t.Context(), request, memoryfs.New().Root()); err != nil {
			require.ErrorContains(t, err, "has read errors")
		} else {
			require.Equal(t, expected, report.Plan.ComputeDigest(request.Network), "the plan ends at batch %d", report.Plan.LastBatch)
		}
	})
}

func TestReadErrorOfALedgerNodeChangesNoPlan(t *testing.T) {
	template := newRequest()
	template.Loss = LostEverything
	disk, amended := addLedgerSource(t, template, 0, 5), template.Network.Clone()
	requirePlanUnchanged := func() {
		requireNoReadErrorChangesThePlan(t, 1, func() Request {
			request := *template
			request.Network, request.Sources = template.Network.Clone(), []Source{{node.Ledger(0), disk.Clone().Root()}}
			return request
		})
	}
	requirePlanUnchanged()
	protocoltest.Amend(amended, 1000, protocol.SetParameters("reveal_window_ms", "180"))
	require.NoError(t, governance.WriteStored(disk.Root(), amended.LiveAmendments()))
	requirePlanUnchanged()
}

func TestReadErrorOfAMatcherChangesNoPlan(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(6)
	requireNoReadErrorChangesThePlan(t, 7, func() Request {
		request := c.newRequest(LostEverything, node.Matcher(1))
		request.Stores, request.TrustsEnvelopeKeys = nil, true
		return request
	})
}

func TestInstallOverwritesNoUnreadableAmendment(t *testing.T) {
	request, disk := newRequest(), memoryfs.New()
	request.Loss = LostEverything
	addLedgerSource(t, request, 0, 1)
	genesisNetwork, amended := request.Network.Clone(), request.Network.Clone()
	plan := buildSignedPlan(t, *request)
	protocoltest.Amend(amended, 1000, protocol.SetParameters("reveal_window_ms", "180"))
	require.NoError(t, governance.WriteStored(disk.Root(), amended.LiveAmendments()))
	forEachFailedRead(1, func(wrap func(storage.FS) storage.FS) {
		installation := Installation{Genesis: request.Genesis, Network: genesisNetwork.Clone(), Plan: plan.Plan, Files: plan.files, Target: Source{node.Gateway(0), wrap(disk.Root())}}
		require.Error(t, installation.Install(t.Context()))
	})
}

func TestPlanIsIndependentOfTheOrderOfDirectories(t *testing.T) {
	request := newRequest()
	addLedgerSource(t, request, 0, 100)
	addLedgerSource(t, request, 1, 100)
	addLedgerSource(t, request, 1, 0) // The process of a pending key has stored nothing.
	require.NoError(t, tryBuildPlan(t, request))
	slices.Reverse(request.Sources)
	require.NoError(t, tryBuildPlan(t, request))
}
