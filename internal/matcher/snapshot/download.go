package snapshot

import (
	"crypto/sha256"
	"time"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/bulk"
)

// partTimeout is the time after which a source is not asked until its next offer.
const partTimeout = time.Second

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
	*bulk.Download
	lastProgressAt time.Duration
	attempt        downloadAttempt
	// isConfirmed is set once a correct peer has offered the snapshot.
	isConfirmed bool
}

func (d *Downloader) startDownload(snapshot certifiedSnapshot) {
	d.environment.Logger().Info("downloading a snapshot", "batch", snapshot.batch, "bytes", snapshot.byteCount)
	d.active = &download{certifiedSnapshot: snapshot, Download: bulk.NewDownload(bulk.Config{
		ContentID: snapshot.batch, TotalBytes: snapshot.byteCount, PartBytes: snapshotPartBytes,
		SourceCount: len(d.network.Matchers), RequestTimeout: partTimeout,
		IsPartValid: func(part bulk.Part) bool { return sha256.Sum256(part.Data) == snapshot.partHashes[part.Index] },
	})}
}

// requestParts keeps every source busy. It abandons a download that replay has overtaken.
func (d *Downloader) requestParts() {
	active := d.active
	if active == nil || active.MissingCount() == 0 {
		return
	}
	if d.getProgress().ClearedBatch >= active.batch {
		d.active = nil
		return
	}
	active.RequestParts(d.environment.Now(), func(matcher int, request bulk.Part) {
		d.peers.Send(matcher, peers.KindSnapshotRequest, request.Encode())
	})
}

// HandlePart takes one part of the active download.
func (d *Downloader) HandlePart(from int, payload []byte) error {
	part, err := bulk.DecodePart(payload)
	active := d.active
	if err != nil || active == nil {
		return err
	}
	isNew, err := active.AddPart(from, part)
	if isNew {
		if active.lastProgressAt = d.environment.Now(); active.MissingCount() == 0 {
			d.installSnapshot(active.certifiedSnapshot, active.Content())
		}
	}
	d.requestParts()
	return err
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
