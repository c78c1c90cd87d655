package clientcore

import (
	"fmt"
	"math"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// maxGapBatches is the part of expiryMarginBatches that a pause or a disconnection may use up.
	// A longer expiry allows 1/gapDivisor of it, which is a second by default under each preset.
	maxGapBatches, gapDivisor = 5, 5
	// idleStreamBatches is the longest silence of a settlement stream while batches settle, without Subscribe.max_idle_ms.
	idleStreamBatches = 10
	// deliveryBatches is the part of a short expiry that is kept for the delivery, unless that exceeds two thirds of it.
	deliveryBatches      = 10
	heartbeatBatches     = 2
	maxHeartbeatInterval = 400 * time.Millisecond
	// maxHeaderAge bounds how long a gateway can keep a client sealing for an epoch that has ended.
	maxHeaderAge     = time.Minute
	headerRefreshAge = maxHeaderAge / 2
	// headerRetryInterval spaces the requests for a newer header during an outage.
	headerRetryInterval = 5 * time.Second
	// previousEpochBatches leaves an envelope 50 of the 300 batches for which the matchers still admit the previous epoch.
	previousEpochBatches = 250
	// maxStandbyLeadBatches is how far a cut usually is ahead of the settlement stream.
	maxStandbyLeadBatches = 2
)

// chainView is what a client knows of the network's progress.
type chainView struct {
	network *protocol.Network
	proofs  *ProofCache
	// fileKeyBatch is the last replacement of a matcher key in Config.Network. Any of those may have taken effect.
	fileKeyBatch uint64
	// cutBatch is a lower bound on the network's last cut, unless the primary lies.
	cutBatch uint64
	// currentAt is the last time at which cutBatch was known to follow the network. A received frame
	// does not prove that, since it may have waited in a buffer while the process was paused.
	currentAt time.Time
	// probedAt is when the latest answered probe was sent, and probedBatch is cutBatch after its reply.
	probedAt    time.Time
	probedBatch uint64
	// streamedAt is when the settlement stream last delivered a batch.
	streamedAt time.Time
	// expiryBatches is the distance from cutBatch to a new envelope's expiry.
	expiryBatches uint64
	// extraIdleBatches is the number of batches beyond idleStreamBatches that the settlement stream may skip.
	extraIdleBatches uint64
	// certifiedBatch is the highest batch of a verified cut or result certificate.
	certifiedBatch uint64
	// settledBatch is the highest settled batch that any stream or reply has shown.
	settledBatch uint64
	// header is the latest certified cut header, and previousHeader the latest of the epoch before it.
	// An epoch of 0 means that traders reveal.
	header, previousHeader protocol.CutHeader
	// latestCut is that of the highest verified certificate. seenCut follows it, but only on a chain that has the previous seenCut.
	latestCut, seenCut SeenCut
	// headerCutAt is the time of header, or that of its arrival if this machine's clock is behind.
	headerCutAt time.Time
	// progressAt is when a gateway last described its progress.
	progressAt time.Time
}

func (v *chainView) getBatchInterval() time.Duration {
	return v.network.ParametersAt(v.cutBatch + 1).BatchInterval()
}

// getRevealWindow returns 0 under escrow.
func (v *chainView) getRevealWindow() time.Duration {
	if v.header.Epoch != 0 {
		return 0
	}
	return v.network.ParametersAt(v.cutBatch + 1).RevealWindow()
}

// checkSettledClaim rejects a batch that cannot exist yet. No other gateway could serve a client that had accepted it.
func (v *chainView) checkSettledClaim(batch uint64, now time.Time) error {
	if batch <= max(v.certifiedBatch, v.settledBatch) {
		return nil
	}
	if maxBatch := v.estimateLastCut(now) + v.network.Parameters.MaxUnsettledBatches; batch > maxBatch {
		return fmt.Errorf("gateway names the settled batch %d, but the certified cut %d allows at most batch %d by now", batch, v.header.Batch, maxBatch)
	}
	return nil
}

func (v *chainView) advanceSettled(batch uint64) {
	v.advanceSeenCut(batch)
	v.settledBatch = max(v.settledBatch, batch)
	v.cutBatch = max(v.cutBatch, batch)
}

func (v *chainView) advanceCertified(batch uint64) {
	v.certifiedBatch = max(v.certifiedBatch, batch)
	v.cutBatch = max(v.cutBatch, batch)
}

// observeResultCertificate verifies the certificate of batch if there is one, and no other shows that batch exists.
func (v *chainView) observeResultCertificate(batch *kiwarav1.SettledBatch) error {
	if batch.Batch <= v.certifiedBatch || len(batch.Certificate) == 0 {
		return nil
	}
	header, err := v.proofs.verifyResult(v.network, batch.Certificate)
	if err != nil {
		return err
	}
	v.advanceCertified(header.Batch)
	v.observeCertifiedTime(header.Batch, header.TimeMS)
	return protocol.CheckRange("batch", batch.Batch, header.Batch, header.Batch)
}

// estimateLastCut assumes that every cut since header was punctual, by clocks that are up to a sixteenth faster.
func (v *chainView) estimateLastCut(now time.Time) uint64 {
	interval := min(v.network.ParametersAt(v.header.Batch).BatchInterval(), v.getBatchInterval(), v.network.ParametersAt(math.MaxUint64).BatchInterval())
	batchCount := uint64(max(now.Sub(v.headerCutAt), 0) / interval)
	return v.header.Batch + 1 + batchCount + batchCount/16
}

// getConfirmedBatch is cutBatch without any gateway's uncertified claim.
func (v *chainView) getConfirmedBatch() uint64 { return v.certifiedBatch }

// resetCut replaces the claims of the previous primary with the claimedBatch of the new one. If they
// differ much, either may be wrong, so the next seal waits for a probe.
func (v *chainView) resetCut(claimedBatch uint64) {
	previousBatch := v.cutBatch
	if v.cutBatch = max(v.getConfirmedBatch(), claimedBatch); previousBatch > v.cutBatch+maxGapBatches {
		v.currentAt = time.Time{}
	}
}

// observeHeader takes a verified header.
func (v *chainView) observeHeader(header *protocol.CutHeader, now time.Time) {
	if header.Batch <= v.header.Batch {
		return
	}
	if header.Epoch != v.header.Epoch {
		v.previousHeader = v.header
	}
	v.header = *header
	v.advanceCertified(header.Batch)
	v.observeCertifiedTime(header.Batch, header.TimeMS)
	v.headerCutAt = time.UnixMilli(min(header.TimeMS, now.UnixMilli()))
}

// observeProgress accepts an uncertified cut from the primary only. It verifies the certificate only
// if needsCertificate is set, it has another epoch, is ahead of cutBatch or the clock, or the known header is aging.
func (v *chainView) observeProgress(progress *kiwarav1.Progress, isPrimary, needsCertificate bool, now time.Time) error {
	if v.progressAt = now; isPrimary {
		v.cutBatch = max(v.cutBatch, progress.GetCutBatch())
	}
	encoded := progress.GetCutCertificate()
	if len(encoded) == 0 {
		return nil
	}
	if err := v.checkCutCertificate(encoded); err != nil {
		return err
	}
	claimed := protocol.ReadCutHeader(codec.NewDecoder(encoded))
	isAhead := claimed.Batch > min(v.cutBatch+maxStandbyLeadBatches, v.estimateLastCut(now))
	isNeeded := needsCertificate && claimed.Batch > v.header.Batch
	if claimed.Epoch == v.header.Epoch && !isNeeded && !isAhead && !v.isHeaderAging(now) {
		return nil
	}
	header, err := v.proofs.verifyCertificate(v.network, encoded)
	if err != nil {
		return fmt.Errorf("verify cut_certificate: %w", err)
	}
	v.observeHeader(header, now)
	return nil
}

// computeHeaderAge returns the greater of header's ages by the clock and by cutBatch. The latter
// bounds how far a gateway can postpone an escrowed envelope's expiry.
func (v *chainView) computeHeaderAge(header *protocol.CutHeader, now time.Time) time.Duration {
	const maxBatchCount = 1 << 20 // Prevents an overflow.
	batchCount := min(v.cutBatch-header.Batch, maxBatchCount)
	return max(time.Duration(now.UnixMilli()-header.TimeMS)*time.Millisecond, time.Duration(batchCount)*v.getBatchInterval())
}

// needsHeader reports whether the client should ask for a newer certified header.
func (v *chainView) needsHeader(now time.Time) bool {
	return v.header.Batch != 0 && now.Sub(v.progressAt) > headerRetryInterval && v.isHeaderAging(now)
}

func (v *chainView) isHeaderAging(now time.Time) bool {
	return v.computeHeaderAge(&v.header, now) > headerRefreshAge
}

// isEpochUsable reports whether a recent certified header shows that the matchers admit epoch.
func (v *chainView) isEpochUsable(epoch uint32, now time.Time) bool {
	if epoch == v.header.Epoch {
		return v.computeHeaderAge(&v.header, now) < maxHeaderAge
	}
	previous := &v.previousHeader
	return epoch == previous.Epoch && v.cutBatch < previous.Batch+previousEpochBatches && v.computeHeaderAge(previous, now) < maxHeaderAge
}

// retireEpoch stops the use of epoch as the previous one, after the matchers have rejected it.
func (v *chainView) retireEpoch(epoch uint32) {
	if v.previousHeader.Epoch == epoch {
		v.previousHeader = protocol.CutHeader{}
	}
}

func (v *chainView) markCurrent(at time.Time) {
	if at.After(v.currentAt) {
		v.currentAt = at
	}
}

// markProbed follows a reply that shows a cut from after sentAt: that to a probe, a handshake or an envelope.
func (v *chainView) markProbed(sentAt time.Time) {
	if v.markCurrent(sentAt); !sentAt.Before(v.probedAt) {
		v.probedAt, v.probedBatch = sentAt, v.cutBatch
	}
}

// isCutLagging reports whether cutBatch has advanced too little since the last probe for expiryBatches, as it does while
// the stream is idle or replays old batches.
func (v *chainView) isCutLagging(now time.Time) bool {
	expiryBatches := int64(v.expiryBatches)
	maxLagBatches := min(max(expiryBatches-deliveryBatches, (expiryBatches-1)/3), expiryMarginBatches+int64(v.extraIdleBatches))
	advancedBatches := int64(v.cutBatch - v.probedBatch)
	interval := v.getBatchInterval()
	// A longer silence of the stream means that no batch settles.
	elapsed := min(now.Sub(v.probedAt), max(v.streamedAt.Sub(v.probedAt), 0)+time.Duration(idleStreamBatches+v.extraIdleBatches)*interval)
	return float64(elapsed)/float64(interval) > float64(advancedBatches+maxLagBatches)
}

// isCutStale reports whether cutBatch is too old to base an expiry on.
func (v *chainView) isCutStale(now time.Time) bool {
	// Round strips the monotonic reading, which does not count a suspension of the machine.
	return now.Round(0).Sub(v.currentAt) > time.Duration(max(maxGapBatches, v.expiryBatches/gapDivisor))*v.getBatchInterval() || v.isCutLagging(now)
}
