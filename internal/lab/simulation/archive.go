package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"time"

	"kiwara.example/kiwara/internal/ledger"
	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/operator/audit"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
)

const (
	maxStoreFaultGap = time.Second
	maxArchiveWarmup = 8 * time.Second
	maxStoreDelay    = 2 * time.Second
	// simulatedLogSegmentBytes makes a short run delete log files.
	simulatedLogSegmentBytes = 8 << 10
	// pruningTimeout covers a segment, its upload delay and two snapshots.
	pruningTimeout = 2 * recoveryTimeout
)

// archiveStores is the two stores of a run. The zero value switches archiving off.
// Both fail, lose and corrupt writes, and answer slowly, but only the first damages stored objects.
type archiveStores struct {
	stores        []*memorystore.Store
	ledgerPolicy  resultarchive.Policy
	matcherPolicy inputarchive.Policy
	// readDelays is indexed by store. accruedDelay sums them over the work that is running.
	readDelays   [2]time.Duration
	accruedDelay time.Duration
	isFaulty     bool
	// writers holds, for each object that a matcher has written, those of its writers that can still repair it.
	writers map[string][]*machine
	// isKeptIntact is set for the matchers' objects whose latest stored copy in durableStore was written without a fault.
	isKeptIntact map[string]bool
}

// durableStore is the index of the store whose objects are never damaged after they were written.
const durableStore = 1

// recordingStore records the writes of one matcher.
type recordingStore struct {
	*memorystore.Store
	archive *archiveStores
	writer  *machine
}

func (r recordingStore) Put(name string, content []byte) error {
	r.archive.writers[name] = append(r.archive.writers[name], r.writer)
	if fault := r.GetFault(); r.Store == r.archive.stores[durableStore] && (fault == memorystore.NoFault || fault == memorystore.CorruptsWrites) {
		r.archive.isKeptIntact[name] = fault == memorystore.NoFault
	}
	return r.Store.Put(name, content)
}

func (a *archiveStores) newMatcherPolicy(writer *machine) inputarchive.Policy {
	policy := a.matcherPolicy
	policy.Stores = nil
	for _, store := range a.stores {
		policy.Stores = append(policy.Stores, recordingStore{store, a, writer})
	}
	return policy
}

func (a *archiveStores) recordDiskDamage(damaged *machine) {
	for name, writers := range a.writers {
		a.writers[name] = slices.DeleteFunc(writers, func(writer *machine) bool { return writer == damaged })
	}
}

// dropRecorder is a log handler that removes writer from the writers of each object that it drops because its disk is full.
type dropRecorder struct {
	slog.Handler
	archive *archiveStores
	writer  *machine
}

func (d dropRecorder) Enabled(ctx context.Context, level slog.Level) bool {
	return level == slog.LevelError || d.Handler.Enabled(ctx, level)
}

func (d dropRecorder) Handle(ctx context.Context, record slog.Record) error {
	if record.Message == "dropped an object that a store lacks" {
		values := map[string]string{}
		for attribute := range record.Attrs {
			values[attribute.Key] = attribute.Value.String()
		}
		// A full store also fails with ENOSPC, so the matcher's word is not enough.
		isDiskFull := d.writer.hadFullDisk && strings.Contains(values["reason"], syscall.ENOSPC.Error())
		if writers, isWritten := d.archive.writers[values["object"]]; isWritten && isDiskFull {
			d.archive.writers[values["object"]] = slices.DeleteFunc(writers, func(writer *machine) bool { return writer == d.writer })
		}
	}
	if !d.Handler.Enabled(ctx, record.Level) {
		return nil
	}
	return d.Handler.Handle(ctx, record)
}

// isAbandonedSnapshot reports whether finding is about a snapshot that durableStore lacks and no matcher can repair, because the disk of each
// that wrote it was too full to spool it, or was damaged afterwards. A matcher that has skipped a snapshot is the only one to archive the next.
func (a *archiveStores) isAbandonedSnapshot(finding string) bool {
	var batch uint64
	_, err := fmt.Sscanf(finding, "the snapshot of batch %d is unusable", &batch)
	name := fmt.Sprintf("snapshots/%012d", batch)
	writers, isWritten := a.writers[name]
	return err == nil && isWritten && len(writers) == 0 && !a.isKeptIntact[name]
}

// enableArchive must precede the start of any node.
func (s *simulation) enableArchive() {
	a := &s.archive
	a.writers, a.isKeptIntact = map[string][]*machine{}, map[string]bool{}
	var stores []objectstore.Store
	for index := range a.readDelays {
		a.stores = append(a.stores, &memorystore.Store{OnRead: func(string) error {
			a.accruedDelay += a.readDelays[index]
			return nil
		}})
		stores = append(stores, a.stores[index])
	}
	a.ledgerPolicy = resultarchive.Policy{Stores: stores, RetainedBatches: 1 + s.random.Uint64N(10), LogSegmentBytes: simulatedLogSegmentBytes, IsSequential: true}
	a.matcherPolicy = inputarchive.Policy{Stores: stores, SnapshotStride: 1 + s.random.Uint64N(3)}
}

// takeDelay returns the time for which the stores have blocked the work that just ran.
func (a *archiveStores) takeDelay() (delay time.Duration) {
	delay, a.accruedDelay = min(a.accruedDelay, maxStoreDelay), 0
	return delay
}

// injectStoreFaults changes a store's faults at random times, until heal.
func (s *simulation) injectStoreFaults() {
	a := &s.archive
	a.isFaulty = true
	s.schedule(s.drawDuration(maxStoreFaultGap), func() {
		if !a.isFaulty {
			return
		}
		index, fault, delay := s.random.IntN(len(a.stores)), memorystore.NoFault, time.Duration(0)
		if s.drawChance(0.3) {
			fault, delay = memorystore.Fault(s.random.IntN(int(memorystore.FaultCount))), s.drawDuration(maxStoreDelay)>>s.random.IntN(8)
			s.counters["injected_store_fault"]++
		}
		s.logger.Info("changed a store", "store", index, "fault", fault, "delay", delay)
		a.readDelays[index] = delay
		a.stores[index].SetFault(fault)
		if names := a.stores[0].ListAll(); len(names) > 0 {
			a.stores[0].Corrupt(drawElement(s, names), s.random.Int())
			a.stores[0].Remove(drawElement(s, names))
		}
		s.injectStoreFaults()
	})
}

func (a *archiveStores) heal() {
	a.isFaulty, a.readDelays = false, [2]time.Duration{}
	for _, store := range a.stores {
		store.SetFault(memorystore.NoFault)
	}
}

// checkArchive requires that every batch so far gets pruned, and that a client and an auditor can still read each.
func (s *simulation) checkArchive() {
	lastBatch := s.monitor.watermark
	s.waitUntil("every ledger node has pruned the run's batches", pruningTimeout, func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool {
			details, isLedger := m.getStatus().Details.(ledger.Details)
			return isLedger && len(details.Shards) > 0 && details.PrunedBatch < lastBatch
		})
	})
	drawElement(s, s.clients).checkReplay()
	for _, store := range s.archive.stores {
		store.OnRead = nil // The audit reads on several goroutines.
	}
	auditor := audit.Archive{Genesis: s.genesis, Network: s.genesisNetwork, Stores: &objectstore.Group{Stores: s.archive.ledgerPolicy.Stores, IsSequential: true}}
	report, err := auditor.AuditRange(context.Background(), audit.Range{FirstBatch: 1, LastBatch: lastBatch}, 1)
	if s.requireNoError(err); len(slices.DeleteFunc(slices.Clone(report.Findings), s.archive.isAbandonedSnapshot)) > 0 || report.RecomputedCount != lastBatch {
		s.reportViolation("the audit of the archive failed:\n%s", report)
	}
	s.counters["abandoned_snapshots"] = uint64(len(report.Findings))
	s.counters["audited_batches"] = report.RecomputedCount
}
