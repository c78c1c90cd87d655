package simulation

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// diskMonitor checks the ledger's promises against what its disks would hold after a power loss.
// It requires that ledger nodes prune nothing, and lose data only through machine.wipe.
type diskMonitor struct {
	simulation *simulation
	// publishedBatch is the highest watermark of any correct node. No client has seen a later batch.
	publishedBatch uint64
	// releasedCopies holds the copies that their nodes no longer serve, although their files may remain.
	releasedCopies map[*machine]map[copyKey]bool
	// surveys holds each matcher process whose survey is incomplete, with the publishedBatch at its start.
	surveys map[*process]uint64
}

// copyKey is one shard in the directory of one placement.
type copyKey struct{ placement, shard int }

// diskContent holds the set of batches of each copy on a disk.
type diskContent map[copyKey]map[uint64]bool

// enableDiskChecks must precede the start of any node.
func (m *monitor) enableDiskChecks() {
	m.disks = &diskMonitor{simulation: m.simulation, releasedCopies: map[*machine]map[copyKey]bool{}, surveys: map[*process]uint64{}}
}

// readDisk returns the synced records of the ledger node m, and reports their voters to the monitor.
func (d *diskMonitor) readDisk(m *machine) diskContent {
	s, root, content := d.simulation, m.disk.Crash(nil).Root(), diskContent{}
	d.readLog(root, 0, content)
	for placement := 1; placement <= len(s.changes); placement++ {
		directory, err := root.OpenSub(fmt.Sprint("placement-", placement))
		if !errors.Is(err, fs.ErrNotExist) {
			s.requireNoError(err)
			d.readLog(directory, placement, content)
		}
	}
	return content
}

// readLog adds the records of directory, and of the volumes in it, to content.
func (d *diskMonitor) readLog(directory storage.FS, placement int, content diskContent) {
	s := d.simulation
	_, err := storage.ScanLog(directory, storage.LogOptions{SkipDamage: true}, func(_ storage.Position, record []byte) error {
		entry, err := ledgerrpc.DecodeEntry(record)
		if err == nil {
			d.addEntry(entry, placement, content)
		}
		return err
	})
	s.requireNoError(err)
	names, err := directory.List()
	s.requireNoError(err)
	for _, name := range names {
		if volumeName, isVolume := strings.CutSuffix(name, ".volume"); isVolume {
			volume, err := directory.Sub(volumeName)
			s.requireNoError(err)
			d.readLog(volume, placement, content)
		}
	}
}

func (d *diskMonitor) addEntry(entry *ledgerrpc.Entry, placement int, content diskContent) {
	for _, slice := range entry.Slices {
		key := copyKey{placement, slice.Shard}
		if content[key] == nil {
			content[key] = map[uint64]bool{}
		}
		content[key][entry.Batch()] = true
		d.simulation.monitor.voters.recordBatch(entry.Batch(), readStatedVoters(slice.Data))
	}
}

// readStatedVoters returns configuration 0 for a slice from before the first amendment.
func readStatedVoters(slice []byte) protocol.Voters {
	var numbers []uint32
	for sections := protocol.NewSliceReader(slice); sections.Next(); {
		if sections.Kind == protocol.SectionVoters {
			numbers = append(numbers, sections.ID)
		}
	}
	if numbers == nil {
		return protocol.Voters{}
	}
	return protocol.Voters{Current: numbers[0], Next: numbers[len(numbers)-1]}
}

// checkAnnouncement requires that from has synced the announced batch, or a later one, for each announced shard.
// So monitor.watermark rests on synced records alone.
func (d *diskMonitor) checkAnnouncement(from *machine, progress ledgerrpc.Progress) {
	lastBatches := map[int]uint64{}
	for key, batches := range d.readDisk(from) {
		for batch := range batches {
			lastBatches[key.shard] = max(lastBatches[key.shard], batch)
		}
	}
	for _, shard := range progress.Shards {
		if lastBatches[shard] < progress.DurableBatch {
			d.simulation.reportViolation("%s announced batch %d of shard %d, but has synced only batch %d", from.id.Describe(), progress.DurableBatch, shard, lastBatches[shard])
		}
	}
}

// observeStart must precede the start of p's core.
func (m *monitor) observeStart(p *process) {
	if m.disks == nil || p.machine.id.Role != node.RoleMatcher {
		return
	}
	m.disks.surveys[p] = m.disks.publishedBatch
	m.disks.pollSurvey(p)
}

// pollSurvey finds a survey that a timer has completed.
func (d *diskMonitor) pollSurvey(p *process) {
	p.post(pollInterval, func() {
		d.checkSurvey(p)
		if _, isPending := d.surveys[p]; isPending {
			d.pollSurvey(p)
		}
	})
}

// checkSurvey requires that a complete survey covers every batch that was published before p started.
func (d *diskMonitor) checkSurvey(p *process) {
	publishedBatch, isPending := d.surveys[p]
	if !isPending {
		return
	}
	survey := p.core.(interface{ GetSurvey() *feed.Survey }).GetSurvey()
	if !survey.IsComplete() {
		return
	}
	delete(d.surveys, p)
	d.simulation.counters["checked_surveys"]++
	if survey.CertifiedBatch() < publishedBatch {
		d.simulation.reportViolation("the survey of %v ended at batch %d, but batch %d had settled before its start", p.machine.id, survey.CertifiedBatch(), publishedBatch)
	}
}

// observeDelivery requires that the watermark of receiver has a write quorum on the disks.
func (m *monitor) observeDelivery(receiver *process, message node.Message) {
	d := m.disks
	if d == nil || receiver.machine.id.Role == node.RoleLedger || message.Kind != ledgerrpc.KindProgress && message.Kind != ledgerrpc.KindEntry {
		return
	}
	d.checkSurvey(receiver)
	if d.publishedBatch == m.voters.lastBatch {
		return // No announcement names a later batch.
	}
	var watermark uint64
	switch details := receiver.core.Status().Details.(type) {
	case matcher.Details:
		watermark = details.Watermark
	case gateway.Details:
		watermark = details.Watermark
	}
	if watermark > m.watermark {
		m.simulation.reportViolation("the watermark of %v is %d, but a majority of the voters has synced only batch %d", receiver.machine.id, watermark, m.watermark)
	}
	d.publishedBatch = max(d.publishedBatch, watermark)
}

// countOtherCopies returns, by batch, the number of machines that serve shard from a copy other than the removed ones of owner.
func (d *diskMonitor) countOtherCopies(contents map[*machine]diskContent, shard int, owner *machine, isRemoved func(copyKey) bool) map[uint64]int {
	counts := map[uint64]int{}
	for m, content := range contents {
		served := map[uint64]bool{}
		for key, batches := range content {
			if key.shard == shard && !d.releasedCopies[m][key] && (m != owner || !isRemoved(key)) {
				maps.Copy(served, batches)
			}
		}
		for batch := range served {
			counts[batch]++
		}
	}
	return counts
}

// checkRemoval requires that a majority of copies remains of each settled batch in the copies of owner that action removes.
// Those then no longer count.
func (d *diskMonitor) checkRemoval(owner *machine, action string, isRemoved func(copyKey) bool) {
	s, contents := d.simulation, map[*machine]diskContent{}
	for _, m := range s.listLedgerMachines() {
		contents[m] = d.readDisk(m)
	}
	if d.releasedCopies[owner] == nil {
		d.releasedCopies[owner] = map[copyKey]bool{}
	}
	for placement := range len(s.changes) + 1 {
		for shard := range s.network.Parameters.ShardCount {
			key := copyKey{placement, shard}
			if contents[owner][key] == nil || !isRemoved(key) || d.releasedCopies[owner][key] {
				continue
			}
			counts := d.countOtherCopies(contents, shard, owner, isRemoved)
			for _, batch := range slices.Sorted(maps.Keys(contents[owner][key])) {
				if batch <= d.publishedBatch && counts[batch] < replicaQuorum {
					s.reportViolation("the %s of %s leaves %d copies of batch %d of shard %d, expected at least %d", action, owner.id.Describe(), counts[batch], batch, shard, replicaQuorum)
				}
			}
			d.releasedCopies[owner][key] = true
		}
	}
}

// releaseRecorder is a log handler that reports each shard that process releases to the monitor.
type releaseRecorder struct {
	slog.Handler
	process *process
}

func (r releaseRecorder) Enabled(ctx context.Context, level slog.Level) bool {
	return level == slog.LevelInfo && r.process.simulation.monitor.disks != nil || r.Handler.Enabled(ctx, level)
}

func (r releaseRecorder) Handle(ctx context.Context, record slog.Record) error {
	s := r.process.simulation
	if record.Message == "handed over a shard" && s.monitor.disks != nil && r.process.isRunning() {
		values := map[string]slog.Value{}
		for attribute := range record.Attrs {
			values[attribute.Key] = attribute.Value
		}
		released := copyKey{int(values["placement"].Int64()), int(values["shard"].Int64())}
		s.counters["checked_releases"]++
		s.monitor.disks.checkRemoval(r.process.machine, "release", func(key copyKey) bool { return key == released })
	}
	return r.Handler.Handle(ctx, record)
}
