package fix

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/modelexchange"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// newScratchFileEntry returns an entry with so many receipts that the state writes a scratch file.
func newScratchFileEntry(s *state) *entry {
	for index := range maxSessionReceipts {
		s.Receipts[formatChainKey(uint64(index))] = receipt{}
	}
	return &entry{Receipts: map[string]receipt{strings.Repeat("x", maxBufferedBytes): {}}}
}

func findLogName(t *testing.T, disk *memoryfs.Disk) string {
	names, err := disk.Root().List()
	require.NoError(t, err)
	return names[slices.IndexFunc(names, func(name string) bool { return filepath.Ext(name) == ".log" })]
}

// damageLog overwrites each occurrence of marker.
func damageLog(t *testing.T, disk *memoryfs.Disk, marker string) {
	file, err := disk.Root().Open(findLogName(t, disk))
	require.NoError(t, err)
	size, err := file.Size()
	require.NoError(t, err)
	content := make([]byte, size)
	_, err = file.ReadAt(content, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(bytes.ReplaceAll(content, []byte(marker), bytes.Repeat([]byte("?"), len(marker))), 0)
	require.NoError(t, err)
}

func failSyncs(disk *memoryfs.Disk) {
	disk.SetHook(func(operation memoryfs.Operation, _ string) error {
		return map[memoryfs.Operation]error{memoryfs.SyncFile: syscall.EIO, memoryfs.SyncDirectory: syscall.EIO}[operation]
	})
}

func TestStartWithAnUnusableJournalCancelsExactlyTheSessionsOrders(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testing.T, *memoryfs.Disk){
		"every order":    func(t *testing.T, disk *memoryfs.Disk) { damageLog(t, disk, `"ClOrdID"`) },
		"every entry":    func(t *testing.T, disk *memoryfs.Disk) { damageLog(t, disk, "{") },
		"a missing log":  func(t *testing.T, disk *memoryfs.Disk) { require.NoError(t, disk.Root().Remove(findLogName(t, disk))) },
		"a failing disk": func(_ *testing.T, disk *memoryfs.Disk) { failSyncs(disk) },
	} {
		t.Run(name, func(t *testing.T) {
			runDefaultModel(t, func(t *testing.T, m *model) {
				p := m.startListening(prepareOldCopy(m))
				p.takeReports()
				p.expectReports(modelOrder+"C", "150=0")
				disk := p.kill()
				m.startListening(memoryfs.New()).expectReports(modelOrder+"A 44=0.85", "150=0")
				damage(t, disk)
				require.Error(t, m.startProcess(disk).waitForExit())
				require.Len(t, m.listOpenPrices(), 5, "no order is cancelled without the option")

				m.options.CancelOnDisconnect = true
				m.exchange.SetFaults(modelexchange.Faults{LossPercent: 30})
				err := m.startProcess(disk).waitForExit()
				require.Error(t, err)
				require.NotContains(t, err.Error(), "may still be open")
				require.Equal(t, []int64{otherBidTicks, 85}, m.listOpenPrices())
			})
		})
	}
}

// prepareEarlierDirectory returns a directory of release 0.5.0 with orders at 91 and 92 ticks, and the operation of a
// pending one at 93. Another client has one order, and has replaced a further one of the directory at 85 ticks.
func prepareEarlierDirectory(t *testing.T, m *model) (*memoryfs.Disk, client.Operation) {
	disk := memoryfs.New()
	_, operations := m.writeEarlierJournal(disk, modelOrder+"first 44=0.91", modelOrder+"second 44=0.92", modelOrder+"taken", modelOrder+"late 44=0.93")
	m.placeOtherOrder(100)
	taken := operations[2].Order
	taken.Price = 85
	_, err := m.other.Execute(t.Context(), modelTrader, append(operations[:3:3], client.NewReplaceOrder(taken.ClientOrderID, taken))...)
	require.NoError(t, err)
	return disk, operations[3]
}

func TestUnusableJournalCancelsTheOrdersOfAnEarlierRelease(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		disk, late := prepareEarlierDirectory(t, m)
		disk = m.startProcess(disk).kill()
		damageLog(t, disk, "{")
		m.options.CancelOnDisconnect = true
		p := m.startProcess(disk)
		time.Sleep(3 * time.Second)
		require.ElementsMatch(t, []int64{otherBidTicks, 85}, m.listOpenPrices())
		require.NoError(t, m.other.Enqueue(modelTrader, 0, late))
		require.NotContains(t, p.waitForExit().Error(), "may still be open")
		require.ElementsMatch(t, []int64{otherBidTicks, 85}, m.listOpenPrices())

		_, err := disk.Root().Create(earlierOrdersFileName)
		require.NoError(t, err)
		require.ErrorContains(t, m.startProcess(disk).waitForExit(), "may still be open")
	})
}

func TestUnusableDirectoryOfAnEarlierReleaseCancelsTheOrdersOfItsIntactEntries(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		disk, _ := prepareEarlierDirectory(t, m)
		damageLog(t, disk, "first")
		m.options.CancelOnDisconnect = true
		require.ErrorContains(t, m.startProcess(disk).waitForExit(), "may still be open")
		require.ElementsMatch(t, []int64{otherBidTicks, 85, 91}, m.listOpenPrices())
	})
}

func TestStartWithAnUnusableJournalNamesItsFailureToCancel(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		disk, unnamed := prepareOldCopy(m), memoryfs.New()
		m.options.CancelOnDisconnect, m.options.TargetCompID = true, "OTHER"
		require.ErrorIs(t, m.startProcess(disk).waitForExit(), errForeignJournal)
		require.Len(t, m.listOpenPrices(), 3)

		m.options.TargetCompID = ""
		failSyncs(unnamed)
		require.ErrorContains(t, m.startProcess(unnamed).waitForExit(), "names no session")
		failSyncs(disk)
		m.exchange.SetStopped(true)
		require.ErrorContains(t, m.startProcess(disk).waitForExit(), "no order has closed for 30s")
	})
}

// The second quote has taken the IDs of the first, and never leaves the process. The order is in flight.
func TestFullDiskLeavesNoOrderOpen(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		m.options.CancelOnDisconnect = true
		p := m.startListening(memoryfs.New())
		p.expectReports(formatMassQuote("Q1 301=0", twoSides), "150=0", "150=0")
		m.exchange.SetFaults(modelexchange.Faults{DelayPercent: 100})
		require.Nil(t, p.send(modelOrder+"A"))
		m.exchange.SetFaults(modelexchange.Faults{})
		_, err := p.application.HandleRequest(parseRequest(formatMassQuote("Q2", twoSides)), time.Now())
		require.NoError(t, err)
		p.disk.SetHook(func(memoryfs.Operation, string) error { return syscall.ENOSPC })
		require.ErrorIs(t, p.application.PrepareFlush()(), syscall.ENOSPC)
		require.ErrorIs(t, p.waitForExit(), syscall.ENOSPC)
		require.NotContains(t, p.waitForExit().Error(), "may still be open")
		require.Empty(t, m.listOpenPrices())
		time.Sleep(time.Minute)
		require.Empty(t, m.listOpenPrices())
	})
}

// A goroutine that waits for a mutex stops virtual time, so this test uses real time.
func TestBlockedDiskLeavesNoOrderOpen(t *testing.T) {
	t.Parallel()
	for name, accessDisk := range map[string]func(*journal){
		"a sync":         func(j *journal) { _ = j.commit(&entry{NextTargetSequence: 9}) },
		"a scratch file": func(j *journal) { _ = j.stageEntry(newScratchFileEntry) },
		"a start":        nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(t, protocoltest.NewGenesis(), 0)
			m.options.CancelOnDisconnect, m.diskTimeout, m.waitUntilIdle = true, 3*time.Second, func() {}
			p := m.startListening(memoryfs.New())
			require.Nil(t, p.send(modelOrder+"A"))
			require.Eventually(t, func() bool { return len(m.listOpenPrices()) == 1 }, time.Minute, retryInterval)
			disk := p.disk
			if accessDisk == nil {
				disk = p.kill()
			}
			disk.SetHook(func(operation memoryfs.Operation, _ string) error {
				if operation == memoryfs.Write || operation == memoryfs.SyncFile || operation == memoryfs.SyncDirectory {
					<-t.Context().Done()
				}
				return nil
			})
			if accessDisk == nil {
				p = m.startProcess(disk)
			} else {
				go accessDisk(p.bridge.journal)
			}
			require.ErrorContains(t, p.waitForExit(), "has not responded")
			require.Empty(t, m.listOpenPrices())
		})
	}
}
