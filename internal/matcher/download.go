package matcher

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// maxPartsPerPeer bounds the outstanding part requests to one peer.
	maxPartsPerPeer = 4
	// partTimeout is the time after which a source is not asked until its next offer.
	partTimeout = time.Second
	// maxWrongParts bounds the hashing that a faulty source causes. It exceeds 1,
	// because a correct source with a flipped bit still supplies its other parts.
	maxWrongParts = 8
)

// downloader fetches a certified snapshot when this matcher is too far behind
// to replay. It asks only peers that offer the snapshot.
type downloader struct {
	*host
	genesis   *protocol.Genesis
	snapshots *snapshotter
	// getProgress returns the last cleared batch and when it was cleared.
	getProgress func() (batch uint64, clearedAt time.Duration)
	// getSettledBatch returns a batch that this matcher knows to be settled.
	getSettledBatch func() uint64
	// onRestored receives a downloaded state that is ahead of getProgress.
	onRestored func(state *restoredState)

	// offers is indexed by matcher.
	offers []snapshotOffer
	// active is nil unless a snapshot is being downloaded or installed.
	active *download
}

type download struct {
	certifiedSnapshot
	content []byte
	// isReceived is indexed by part. nextIndex cycles through the parts, so those
	// that a silent source was asked for are also requested from the others.
	isReceived     []bool
	nextIndex      int
	missingCount   int
	lastProgressAt time.Duration
	turn           downloadTurn
	// isConfirmed is set once a correct peer has offered the snapshot.
	isConfirmed bool
	// sources is indexed by matcher.
	sources []partSource
}

type partSource struct {
	// isOffering is set by an offer and cleared by a timeout.
	isOffering bool
	// requested holds the parts that are outstanding since requestedAt.
	requested      []int
	requestedAt    time.Duration
	wrongPartCount int
}

func (d *downloader) startDownload(snapshot certifiedSnapshot) {
	d.Logger().Info("downloading a snapshot", "batch", snapshot.batch, "bytes", snapshot.byteCount)
	partCount := len(snapshot.partHashes)
	d.active = &download{
		certifiedSnapshot: snapshot, content: make([]byte, snapshot.byteCount), isReceived: make([]bool, partCount),
		missingCount: partCount, sources: make([]partSource, len(d.network.Matchers)),
	}
}

// requestParts keeps every source busy. It abandons a download that replay has overtaken.
func (d *downloader) requestParts() {
	active := d.active
	if active == nil || active.missingCount == 0 {
		return
	}
	if clearedBatch, _ := d.getProgress(); clearedBatch >= active.batch {
		d.active = nil
		return
	}
	for matcher := range active.sources {
		source := &active.sources[matcher]
		if len(source.requested) > 0 && d.Now()-source.requestedAt >= partTimeout {
			source.isOffering, source.requested = false, nil
		}
		for source.isOffering && source.wrongPartCount < maxWrongParts && len(source.requested) < maxPartsPerPeer {
			index, exists := active.selectPart(source)
			if !exists {
				break
			}
			source.requested, source.requestedAt = append(source.requested, index), d.Now()
			d.sendToMatcher(matcher, KindSnapshotRequest, snapshotPart{batch: active.batch, index: index}.encode())
		}
	}
}

// selectPart returns the next missing part that source was not asked for.
func (d *download) selectPart(source *partSource) (index int, exists bool) {
	for range d.isReceived {
		index, d.nextIndex = d.nextIndex, (d.nextIndex+1)%len(d.isReceived)
		if !d.isReceived[index] && !slices.Contains(source.requested, index) {
			return index, true
		}
	}
	return 0, false
}

func (d *downloader) handlePart(from int, payload []byte) error {
	part, err := decodeSnapshotPart(payload)
	active := d.active
	if err != nil || active == nil || part.batch != active.batch {
		return err
	}
	source := &active.sources[from]
	if part.index >= len(active.partHashes) || source.wrongPartCount >= maxWrongParts {
		return protocol.CheckRange("part index", part.index, 0, len(active.partHashes)-1)
	}
	if !active.isReceived[part.index] {
		if sha256.Sum256(part.data) != active.partHashes[part.index] {
			source.wrongPartCount++
			return fmt.Errorf("part %d does not match the certified snapshot of batch %d", part.index, part.batch)
		}
		copy(active.content[part.index*snapshotPartBytes:], part.data)
		active.isReceived[part.index], active.lastProgressAt = true, d.Now()
		if active.missingCount--; active.missingCount == 0 {
			d.installSnapshot(active.certifiedSnapshot, active.content)
		}
	}
	source.requested = slices.DeleteFunc(source.requested, func(index int) bool { return index == part.index })
	d.requestParts()
	return nil
}

// installSnapshot stores the complete snapshot and then continues from it.
func (d *downloader) installSnapshot(snapshot certifiedSnapshot, content []byte) {
	var state *restoredState
	var err error
	files := d.snapshots.files
	d.snapshots.fileQueue.Run(func() {
		if state, err = restoreContent(d.genesis, d.network, content); err == nil {
			err = files.WriteContent(snapshot.batch, slices.Chunk(content, snapshotPartBytes))
		}
		if err == nil {
			err = files.WriteCertificate(snapshot.batch, snapshot.certificate)
		}
	}, func() {
		if d.active = nil; err != nil {
			d.Logger().Error("installing a snapshot failed", "batch", snapshot.batch, "error", err)
			return
		}
		if clearedBatch, _ := d.getProgress(); clearedBatch < snapshot.batch {
			d.Logger().Info("installed a snapshot", "batch", snapshot.batch)
			d.Metrics().AddCounter("installed_snapshots", 1)
			d.onRestored(state)
		}
		snapshot.position = state.position
		d.snapshots.setStable(snapshot, snapshot)
	})
}
