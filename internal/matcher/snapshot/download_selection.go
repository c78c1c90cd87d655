package snapshot

import (
	"time"

	"kiwara.example/kiwara/internal/matcher/certify"
)

// A faulty matcher can offer a certified snapshot that no correct one serves, and
// then send its parts slowly. Two rules bound that delay:
//
//   - A snapshot that f + 1 peers offer is confirmed. It replaces an unconfirmed
//     download at once, and is itself replaced only if it stalls or becomes obsolete.
//   - Until one is confirmed, the peers choose the snapshot in turn. Each attempt is
//     twice as long as the last, so one is eventually long enough on any link.
const (
	// stallTimeout is the time without a cleared batch after which any newer
	// snapshot is downloaded, because peers may have pruned what is missing.
	stallTimeout = time.Second
	// progressTimeout is the time without a new part after which a download has stalled.
	progressTimeout    = 2 * partTimeout
	minAttemptDuration = 2 * time.Second
	maxAttemptDuration = 10 * time.Minute
)

// snapshotOffer is a peer's latest offer. Its certificate is verified when it is chosen.
type snapshotOffer struct {
	batch       uint64
	certificate []byte
}

// downloadAttempt is the time for which one peer's offer is downloaded without confirmation.
type downloadAttempt struct {
	peer                int
	startedAt, duration time.Duration
}

// HandleOffer takes the certificate of a peer's newest stable snapshot.
func (d *Downloader) HandleOffer(from int, payload []byte) error {
	attestation, err := certify.DecodeAttestation(payload)
	if err != nil {
		return err
	}
	batch := attestation.Batch()
	d.offers[from] = snapshotOffer{batch, payload}
	if d.isUseful(batch) && (d.active == nil || d.supersedesActive(batch)) {
		if err := d.startAttempt(from, minAttemptDuration); err != nil {
			return err
		}
	}
	if active := d.active; active != nil && batch >= active.batch {
		active.AddSource(from)
		active.isConfirmed = active.isConfirmed || d.hasCorrectOfferer(active.batch)
		d.requestParts()
	}
	return nil
}

// isUseful reports whether the snapshot of batch is a safe and better start than a replay.
func (d *Downloader) isUseful(batch uint64) bool {
	progress := d.getProgress()
	// A certificate does not prove settlement. Skipping unsettled batches would
	// discard the only means of recomputing results that the ledger still needs.
	if batch > progress.SettledBatch {
		return false
	}
	// A snapshot from before a disaster recovery leads to a void chain, and may hold lost amendments.
	if recoveries := d.network.ListRecoveries(); len(recoveries) > 0 && batch+1 < recoveries[len(recoveries)-1].ResumeBatch {
		return false
	}
	isFarBehind := batch > progress.ClearedBatch+d.network.Parameters.SnapshotIntervalBatches/2+d.network.Parameters.MaxUnsettledBatches
	return isFarBehind || (batch > progress.ClearedBatch && d.environment.Now()-progress.ClearedAt >= stallTimeout)
}

func (d *Downloader) hasCorrectOfferer(batch uint64) bool {
	count := 0
	for _, offer := range d.offers {
		if offer.batch == batch {
			count++
		}
	}
	return count > d.network.MaxFaulty()
}

func (d *Downloader) supersedesActive(batch uint64) bool {
	active := d.active
	// A correct peer keeps only its two newest snapshots.
	isObsolete := batch >= active.batch+2*d.network.Parameters.SnapshotIntervalBatches
	return active.MissingCount() > 0 && (!active.isConfirmed || isObsolete) && d.hasCorrectOfferer(batch)
}

// rotateSource passes an overdue download to the next peer with a useful offer.
func (d *Downloader) rotateSource() {
	active := d.active
	if active == nil || active.MissingCount() == 0 {
		return
	}
	attempt := active.attempt
	switch {
	case d.environment.Now()-active.lastProgressAt >= progressTimeout:
	case !active.isConfirmed && d.environment.Now()-attempt.startedAt >= attempt.duration:
		attempt.duration = min(2*attempt.duration, maxAttemptDuration)
	default:
		return
	}
	for offset := range d.offers {
		peer := (attempt.peer + 1 + offset) % len(d.offers)
		if d.isUseful(d.offers[peer].batch) && d.startAttempt(peer, attempt.duration) == nil {
			return
		}
	}
}

// startAttempt downloads what peer offers. The received parts are kept if that is the active snapshot.
func (d *Downloader) startAttempt(peer int, duration time.Duration) error {
	if offer := d.offers[peer]; d.active == nil || d.active.batch != offer.batch {
		snapshot, err := verifySnapshotCertificate(d.network, offer.certificate)
		if err != nil {
			d.offers[peer] = snapshotOffer{}
			return err
		}
		d.startDownload(snapshot)
	}
	d.active.attempt, d.active.lastProgressAt = downloadAttempt{peer, d.environment.Now(), duration}, d.environment.Now()
	return nil
}
