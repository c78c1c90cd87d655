package ledger

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// A fetch timeout doubles at each attempt. The first one for a matcher is
	// short, because settlement waits for it and the matcher may be lying.
	matcherFetchTimeout = 15 * time.Millisecond
	siblingFetchTimeout = 250 * time.Millisecond
	maxFetchTimeout     = 500 * time.Millisecond
	maxFetchDoublings   = 6
	// fetchTimePerByte extends a timeout by the time that a slow link needs for the
	// previous batch. A second copy would only delay the one that is in transit.
	fetchTimePerByte = 30 * time.Nanosecond
)

// startFetches starts fetching every certified batch in the window that is incomplete.
func (n *Node) startFetches() {
	for batch := n.acceptedBatch + 1; batch <= min(n.certifiedBatch, n.appliedBatch+windowBatches); batch++ {
		if assembly := n.getAssembly(batch); assembly.cancelFetch == nil && !assembly.isComplete() {
			n.startFetch(batch, assembly)
		}
	}
}

// startFetch waits for an offered push. Otherwise it declines the push and fetches at once.
func (n *Node) startFetch(batch uint64, assembly *assembly) {
	if assembly.isOffered {
		assembly.cancelFetch = n.environment.After(n.getFetchTimeout(matcherFetchTimeout, 0), func() { n.fetchMissing(batch, assembly, 0) })
		return
	}
	n.fetchMissing(batch, assembly, 0)
	if batch == n.certifiedBatch {
		n.sendProgress(node.Matcher(n.pushMatcher))
	}
}

func (n *Node) getFetchTimeout(firstTimeout time.Duration, attempt int) time.Duration {
	return min(firstTimeout<<min(attempt, maxFetchDoublings)+time.Duration(n.acceptedBytes)*fetchTimePerByte, maxFetchTimeout)
}

// fetchMissing asks for the missing parts of assembly, from other peers at each
// attempt, until it is complete. Matchers retain only the batches that may be
// unsettled; siblings are asked for older ones, and when the matchers fail.
func (n *Node) fetchMissing(batch uint64, assembly *assembly, attempt int) {
	if assembly.isComplete() {
		return
	}
	timeout := siblingFetchTimeout
	isRecent := batch+n.network.Parameters.MaxUnsettledBatches >= n.certifiedBatch
	if isRecent {
		timeout = matcherFetchTimeout
		n.environment.Send(n.chooseMatcher(assembly, attempt), ledgerrpc.Fetch{Batch: batch, Shards: n.listMissingShards(assembly)}.Message())
		n.environment.Metrics().AddCounter("ledger_matcher_fetches", 1)
	}
	if !isRecent || attempt >= n.network.MaxFaulty() {
		n.fetchFromSiblings(batch, assembly, attempt)
	}
	assembly.cancelFetch = n.environment.After(n.getFetchTimeout(timeout, attempt), func() { n.fetchMissing(batch, assembly, attempt+1) })
}

// listMissingShards counts every slice under an uncertified header as missing.
func (n *Node) listMissingShards(assembly *assembly) (shards []int) {
	for index, shard := range n.shards {
		if assembly.Slices[index].Data == nil || !assembly.HasSignatures() {
			shards = append(shards, shard)
		}
	}
	return shards
}

// chooseMatcher cycles through the connected signers, which have cleared the
// batch, and starts with the one that sent the certificate. It skips a matcher whose
// offer has timed out.
func (n *Node) chooseMatcher(assembly *assembly, attempt int) node.ID {
	var signers []node.ID
	for _, signed := range assembly.Certificate.Signatures {
		if signer := node.Matcher(int(signed.Signer)); n.connected[signer] && (!assembly.isOffered || signer.Index != n.pushMatcher) {
			signers = append(signers, signer)
		}
	}
	if attempt >= len(signers) {
		return node.Matcher(n.findConnectedMatcher(n.config.Index + attempt))
	}
	first := slices.Index(signers, assembly.certifiedBy)
	if first < 0 {
		first = n.config.Index
	}
	return signers[(first+attempt)%len(signers)]
}

// fetchFromSiblings cycles through each shard's siblings, and starts with the
// one that last served it, so that a stalled sibling delays a catch-up only once.
func (n *Node) fetchFromSiblings(batch uint64, assembly *assembly, attempt int) {
	shardsByLedger := make([][]int, len(n.network.Ledgers))
	for _, shard := range n.listMissingShards(assembly) {
		if siblings := n.listSiblings(shard); len(siblings) > 0 {
			first := max(slices.Index(siblings, n.fetchSiblings[shard]), 0)
			sibling := siblings[(first+attempt)%len(siblings)]
			shardsByLedger[sibling] = append(shardsByLedger[sibling], shard)
		}
	}
	for sibling, shards := range shardsByLedger {
		if len(shards) > 0 {
			n.environment.Send(node.Ledger(sibling), ledgerrpc.Fetch{Batch: batch, Shards: shards}.Message())
			n.environment.Metrics().AddCounter("ledger_fetches", 1)
		}
	}
}
