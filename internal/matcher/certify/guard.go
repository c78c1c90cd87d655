package certify

import (
	"fmt"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/protocol"
)

// Guard keeps a matcher from signing while its state lacks a result that the
// ledger or the archive shows to be certified. It prevents a fork when more than f disks are old or empty.
type Guard struct {
	network    *protocol.Network
	index      int
	key        *signature.PrivateKey
	survey     *feed.Survey
	archive    ArchiveProbe
	onDiverged func(batch uint64, cause error)

	hasDiverged bool
	// ownHeaders holds this matcher's latest results in a ring buffer, indexed by batch.
	ownHeaders []protocol.ResultHeader
	// closedBatch is the last finalized close.
	closedBatch uint64
	// reproducedBatch is the batch of the last Survey.LatestHeader that the matcher has reached without a mismatch.
	reproducedBatch uint64
	// reporters holds the matchers that have sent a report since the start, which their own Guard has permitted.
	reporters map[int]bool
}

// ArchiveProbe is what a starting matcher has found in its stores.
type ArchiveProbe interface {
	IsComplete() bool
	// DescribeWait returns why IsComplete is false.
	DescribeWait() string
	// RecordBatchTime takes the time of the newest result that the matcher or a ledger node has, or 0. A recent one replaces the answer of a store.
	RecordBatchTime(timeMS int64)
	CertifiedBatch() uint64
	// DescribeObject returns the name and the store of the object that certifies CertifiedBatch.
	DescribeObject() string
}

// NewGuard returns the Guard of the matcher at index. It calls onDiverged at most once.
func NewGuard(network *protocol.Network, index int, key *signature.PrivateKey, survey *feed.Survey, archive ArchiveProbe, onDiverged func(batch uint64, cause error)) *Guard {
	return &Guard{
		network: network, index: index, key: key, survey: survey, archive: archive, onDiverged: onDiverged,
		ownHeaders: make([]protocol.ResultHeader, 2*network.Parameters.MaxUnsettledBatches), reporters: map[int]bool{},
	}
}

// Key returns the matcher's key.
func (g *Guard) Key() *signature.PrivateKey { return g.key }

// MaySign reports whether this matcher's state is sound and current, and its key is registered as of batch.
func (g *Guard) MaySign(batch uint64) bool {
	return g.PermitsSigning() && g.isSigner(batch)
}

func (g *Guard) isSigner(batch uint64) bool {
	return !g.hasDiverged && g.network.MatcherAt(g.index, batch).Key == g.key.PublicKey()
}

// maySignAgain reports whether the ledger holds a certificate of this matcher's result of batch, or of a later one, whose
// header commits to it. Such a signature cannot fork, and a ledger node may need the batch before it can answer the survey.
func (g *Guard) maySignAgain(batch uint64) bool {
	certified := g.survey.LatestHeader()
	return batch <= certified.Batch && g.ownHeaders[certified.Batch%uint64(len(g.ownHeaders))] == certified && g.isSigner(batch)
}

// ReportDivergence ends all signing, because a quorum has contradicted this matcher at batch.
func (g *Guard) ReportDivergence(batch uint64, cause error) {
	if !g.hasDiverged {
		g.hasDiverged = true
		g.onDiverged(batch, cause)
	}
}

// HasDiverged reports whether a quorum has contradicted this matcher.
func (g *Guard) HasDiverged() bool { return g.hasDiverged }

// RecordResult takes each of this matcher's results.
func (g *Guard) RecordResult(header protocol.ResultHeader) {
	g.ownHeaders[header.Batch%uint64(len(g.ownHeaders))] = header
}

// RecordReporter takes the sender of each report.
func (g *Guard) RecordReporter(matcher int) { g.reporters[matcher] = true }

// RecordProgress reports a divergence if the matcher's result differs from the ledger's. It compares no
// result that precedes ownHeaders or a restored state, because a quorum has certified a later one.
func (g *Guard) RecordProgress(closedBatch, clearedBatch uint64) {
	g.closedBatch = closedBatch
	expected := g.survey.LatestHeader()
	// A recent batch may be that of a recent backup, unless a correct matcher is signing.
	if len(g.reporters) > g.network.MaxFaulty() {
		g.archive.RecordBatchTime(max(expected.TimeMS, g.ownHeaders[clearedBatch%uint64(len(g.ownHeaders))].TimeMS))
	}
	if expected.Batch == g.reproducedBatch || expected.Batch > clearedBatch {
		return
	}
	if own := g.ownHeaders[expected.Batch%uint64(len(g.ownHeaders))]; own.Batch == expected.Batch && own != expected {
		g.ReportDivergence(own.Batch, fmt.Errorf("diverged at the result of batch %d: computed %+v, but the ledger holds a certificate of %+v", own.Batch, own, expected))
		return
	}
	g.reproducedBatch = expected.Batch
}

// CoversLedger reports whether a chain whose last close is closedBatch holds every certified batch.
func (g *Guard) CoversLedger(closedBatch uint64) bool {
	return g.survey.IsComplete() && g.archive.IsComplete() && closedBatch >= max(g.survey.CertifiedBatch(), g.archive.CertifiedBatch())
}

// PermitsSigning reports whether the matcher may sign reports, cuts, results and snapshots.
func (g *Guard) PermitsSigning() bool {
	return g.CoversLedger(g.closedBatch) && g.reproducedBatch == g.survey.LatestHeader().Batch
}

// DescribeWait returns why PermitsSigning is false.
func (g *Guard) DescribeWait() string {
	switch {
	case g.closedBatch < g.survey.CertifiedBatch():
		return fmt.Sprintf("not signing: the ledger has certified batch %d, but this matcher's log ends at batch %d; waiting for a matcher with the later batches, or for 'kiwara recover'",
			g.survey.CertifiedBatch(), g.closedBatch)
	case g.closedBatch < g.archive.CertifiedBatch():
		return fmt.Sprintf("not signing: the archive has the certified batch %d (%s), but this matcher's log ends at batch %d; waiting for a matcher with the later batches, or for 'kiwara recover'; "+
			"if that object is the snapshot of an abandoned plan, remove it from every store and restart this matcher",
			g.archive.CertifiedBatch(), g.archive.DescribeObject(), g.closedBatch)
	case !g.survey.IsComplete():
		return "not signing: " + g.survey.DescribeWait()
	case !g.archive.IsComplete():
		return "not signing: " + g.archive.DescribeWait()
	}
	return fmt.Sprintf("not signing: replaying up to the certified batch %d", g.survey.LatestHeader().Batch)
}
