package snapshot

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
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

// Downloader fetches a certified snapshot when this matcher is too far behind
// to replay. It asks only peers that offer the snapshot.
type Downloader struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Group
	genesis     *protocol.Genesis
	snapshots   *Manager
	getProgress func() Progress
	// onRestored receives a downloaded state that is ahead of getProgress.
	onRestored func(state *State)

	// offers is indexed by matcher.
	offers []snapshotOffer
	// active is nil unless a snapshot is being downloaded or installed.
	active *download
}

// Progress is what the choice between a replay and a download depends on.
type Progress struct {
	// ClearedBatch is the last cleared batch, and ClearedAt is when it was cleared.
	ClearedBatch uint64
	ClearedAt    time.Duration
	// SettledBatch is a batch that this matcher knows to be settled.
	SettledBatch uint64
}

// NewDownloader returns a Downloader that stores its downloads through snapshots.
func NewDownloader(environment node.Environment, genesis *protocol.Genesis, network *protocol.Network, group *peers.Group,
	snapshots *Manager, getProgress func() Progress, onRestored func(state *State),
) *Downloader {
	return &Downloader{
		environment: environment, genesis: genesis, network: network, peers: group, snapshots: snapshots,
		getProgress: getProgress, onRestored: onRestored, offers: make([]snapshotOffer, len(network.Matchers)),
	}
}

// ActiveBatch returns the batch of the snapshot that is being downloaded or installed, or 0.
func (d *Downloader) ActiveBatch() uint64 {
	if d.active == nil {
		return 0
	}
	return d.active.batch
}

// HandleTimeouts replaces the sources and repeats the requests that are overdue.
func (d *Downloader) HandleTimeouts() {
	d.rotateSource()
	d.requestParts()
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
	attempt        downloadAttempt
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

func (d *Downloader) startDownload(snapshot certifiedSnapshot) {
	d.environment.Logger().Info("downloading a snapshot", "batch", snapshot.batch, "bytes", snapshot.byteCount)
	partCount := len(snapshot.partHashes)
	d.active = &download{
		certifiedSnapshot: snapshot, content: make([]byte, snapshot.byteCount), isReceived: make([]bool, partCount),
		missingCount: partCount, sources: make([]partSource, len(d.network.Matchers)),
	}
}

// requestParts keeps every source busy. It abandons a download that replay has overtaken.
func (d *Downloader) requestParts() {
	active := d.active
	if active == nil || active.missingCount == 0 {
		return
	}
	if d.getProgress().ClearedBatch >= active.batch {
		d.active = nil
		return
	}
	for matcher := range active.sources {
		source := &active.sources[matcher]
		if len(source.requested) > 0 && d.environment.Now()-source.requestedAt >= partTimeout {
			source.isOffering, source.requested = false, nil
		}
		for source.isOffering && source.wrongPartCount < maxWrongParts && len(source.requested) < maxPartsPerPeer {
			index, exists := active.selectPart(source)
			if !exists {
				break
			}
			source.requested, source.requestedAt = append(source.requested, index), d.environment.Now()
			d.peers.Send(matcher, peers.KindSnapshotRequest, snapshotPart{batch: active.batch, index: index}.encode())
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

// HandlePart takes one part of the active download.
func (d *Downloader) HandlePart(from int, payload []byte) error {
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
		active.isReceived[part.index], active.lastProgressAt = true, d.environment.Now()
		if active.missingCount--; active.missingCount == 0 {
			d.installSnapshot(active.certifiedSnapshot, active.content)
		}
	}
	source.requested = slices.DeleteFunc(source.requested, func(index int) bool { return index == part.index })
	d.requestParts()
	return nil
}

// installSnapshot stores the complete snapshot and then continues from it.
func (d *Downloader) installSnapshot(snapshot certifiedSnapshot, content []byte) {
	d.snapshots.importSnapshot(d.genesis, snapshot, content, func(state *State, err error) {
		if d.active = nil; err != nil {
			d.environment.Logger().Error("installing a snapshot failed", "batch", snapshot.batch, "error", err)
		} else if d.getProgress().ClearedBatch < snapshot.batch {
			d.environment.Logger().Info("installed a snapshot", "batch", snapshot.batch)
			d.environment.Metrics().AddCounter("installed_snapshots", 1)
			d.onRestored(state)
		}
	})
}
