package matcher

import (
	"time"
)

// A faulty matcher can offer a certified snapshot that no correct one serves, and
// then send its parts slowly. Two rules bound that delay:
//
//   - A snapshot that f + 1 peers offer is confirmed. It replaces an unconfirmed
//     download at once, and is itself replaced only if it stalls or becomes obsolete.
//   - Until one is confirmed, the peers choose the snapshot in turn. Each turn is
//     twice as long as the last, so one is eventually long enough on any link.
const (
	// stallTimeout is the time without a cleared batch after which any newer
	// snapshot is downloaded, because peers may have pruned what is missing.
	stallTimeout = time.Second
	// progressTimeout is the time without a new part after which a download has stalled.
	progressTimeout = 2 * partTimeout
	minTurnDuration = 2 * time.Second
	maxTurnDuration = 10 * time.Minute
)

// snapshotOffer is a peer's latest offer. Its certificate is verified when it is chosen.
type snapshotOffer struct {
	batch       uint64
	certificate []byte
}

// downloadTurn is the time for which one peer's offer is downloaded without confirmation.
type downloadTurn struct {
	peer                int
	startedAt, duration time.Duration
}

func (d *downloader) handleOffer(from int, payload []byte) error {
	attestation, err := DecodeAttestation(payload)
	if err != nil {
		return err
	}
	batch := attestation.Batch()
	d.offers[from] = snapshotOffer{batch, payload}
	if d.isUseful(batch) && (d.active == nil || d.supersedesActive(batch)) {
		if err := d.startTurn(from, minTurnDuration); err != nil {
			return err
		}
	}
	if active := d.active; active != nil && batch >= active.batch {
		active.sources[from].isOffering = true
		active.isConfirmed = active.isConfirmed || d.hasCorrectOfferer(active.batch)
		d.requestParts()
	}
	return nil
}

// isUseful reports whether the snapshot of batch is a safe and better start than a replay.
func (d *downloader) isUseful(batch uint64) bool {
	// A certificate does not prove settlement. Skipping unsettled batches would
	// discard the only means of recomputing results that the ledger still needs.
	if batch > d.getSettledBatch() {
		return false
	}
	clearedBatch, clearedAt := d.getProgress()
	isFarBehind := batch > clearedBatch+d.network.Parameters.SnapshotIntervalBatches/2+d.network.Parameters.MaxUnsettledBatches
	return isFarBehind || (batch > clearedBatch && d.Now()-clearedAt >= stallTimeout)
}

func (d *downloader) hasCorrectOfferer(batch uint64) bool {
	count := 0
	for _, offer := range d.offers {
		if offer.batch == batch {
			count++
		}
	}
	return count > d.network.MaxFaulty()
}

func (d *downloader) supersedesActive(batch uint64) bool {
	active := d.active
	// A correct peer keeps only its two newest snapshots.
	isObsolete := batch >= active.batch+2*d.network.Parameters.SnapshotIntervalBatches
	return active.missingCount > 0 && (!active.isConfirmed || isObsolete) && d.hasCorrectOfferer(batch)
}

// advanceTurn passes an overdue download to the next peer with a useful offer.
func (d *downloader) advanceTurn() {
	active := d.active
	if active == nil || active.missingCount == 0 {
		return
	}
	turn := active.turn
	switch {
	case d.Now()-active.lastProgressAt >= progressTimeout:
	case !active.isConfirmed && d.Now()-turn.startedAt >= turn.duration:
		turn.duration = min(2*turn.duration, maxTurnDuration)
	default:
		return
	}
	for offset := range d.offers {
		peer := (turn.peer + 1 + offset) % len(d.offers)
		if d.isUseful(d.offers[peer].batch) && d.startTurn(peer, turn.duration) == nil {
			return
		}
	}
}

// startTurn downloads what peer offers. The received parts are kept if that is the active snapshot.
func (d *downloader) startTurn(peer int, duration time.Duration) error {
	if offer := d.offers[peer]; d.active == nil || d.active.batch != offer.batch {
		snapshot, err := verifySnapshotCertificate(d.network, offer.certificate)
		if err != nil {
			d.offers[peer] = snapshotOffer{}
			return err
		}
		d.startDownload(snapshot)
	}
	d.active.turn, d.active.lastProgressAt = downloadTurn{peer, d.Now(), duration}, d.Now()
	return nil
}
