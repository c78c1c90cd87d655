package assembly

import (
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/backoff"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// MatcherFetchTimeout is short, because settlement waits for it and the matcher may be
	// lying. Like siblingFetchTimeout, it doubles at each attempt.
	MatcherFetchTimeout = 15 * time.Millisecond
	siblingFetchTimeout = 250 * time.Millisecond
	maxFetchTimeout     = 500 * time.Millisecond
	// fetchTimePerByte extends a timeout by the time that a slow link needs for the
	// previous batch. A second copy would only delay the one that is in transit.
	fetchTimePerByte = 30 * time.Nanosecond
)

// fetcher chooses whom to ask for the missing parts of an assembly, and when to ask again.
type fetcher struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Set
	// expectedBytes is the length of the slices of the previous batch.
	expectedBytes int
	// lastSiblings holds, for each shard, the node that last served it.
	lastSiblings   map[int]node.ID
	isPushDeclined bool
}

// startFetch waits for an offered push. Otherwise it declines the push and fetches at once.
func (f *fetcher) startFetch(batch uint64, assembly *assembly) {
	if assembly.isOffered {
		assembly.cancelFetch = f.environment.After(f.getTimeout(MatcherFetchTimeout, 0), func() { f.fetchMissing(batch, assembly, 0) })
		return
	}
	f.fetchMissing(batch, assembly, 0)
	f.isPushDeclined = batch == f.peers.CertifiedBatch()
}

func (f *fetcher) getTimeout(firstTimeout time.Duration, attempt int) time.Duration {
	timeout := backoff.Policy{Initial: firstTimeout, Max: maxFetchTimeout}.ComputeMinDelay(attempt)
	return min(timeout+time.Duration(f.expectedBytes)*fetchTimePerByte, maxFetchTimeout)
}

// fetchMissing asks for the missing parts of assembly, from other peers at each
// attempt, until it is complete. Matchers retain only the batches that may be
// unsettled; siblings are asked for older ones, and when the matchers fail.
func (f *fetcher) fetchMissing(batch uint64, assembly *assembly, attempt int) {
	shards := assembly.listMissingShards()
	if len(shards) == 0 {
		return
	}
	if attempt == 0 && batch == f.peers.CertifiedBatch() {
		f.peers.RecordMissedPush(batch)
	}
	timeout, isRecent := siblingFetchTimeout, batch >= f.peers.SettledBatch()
	if isRecent {
		timeout = MatcherFetchTimeout
		f.peers.RequestSlices(f.chooseMatcher(assembly, attempt), batch, shards)
		f.environment.Metrics().AddCounter("ledger_matcher_fetches", 1)
	}
	if !isRecent || attempt >= f.network.MaxFaulty() {
		f.fetchFromSiblings(batch, shards, attempt)
	}
	assembly.cancelFetch = f.environment.After(f.getTimeout(timeout, attempt), func() { f.fetchMissing(batch, assembly, attempt+1) })
}

// chooseMatcher cycles through the connected signers, which have cleared the
// batch, and starts with the one that sent the certificate. It skips a matcher whose
// offer has timed out.
func (f *fetcher) chooseMatcher(assembly *assembly, attempt int) node.ID {
	var signers []node.ID
	for _, signed := range assembly.Certificate.Signatures {
		if signer := node.Matcher(int(signed.Signer)); f.peers.IsConnected(signer) && (!assembly.isOffered || signer != f.peers.PushMatcher()) {
			signers = append(signers, signer)
		}
	}
	if attempt >= len(signers) {
		return f.peers.FindConnectedMatcher(f.peers.Index() + attempt)
	}
	first := slices.Index(signers, assembly.certifiedBy)
	if first < 0 {
		first = f.peers.Index()
	}
	return signers[(first+attempt)%len(signers)]
}

// listSources returns the siblings of shard in the order in which they are asked for batch. Those whose inventory lists it
// precede the others, of which former keys can be many. Each group starts with the sibling that last served shard,
// so that a stalled one delays a catch-up only once.
func (f *fetcher) listSources(batch uint64, shard int) []node.ID {
	siblings := f.peers.ListSiblings(shard)
	first := max(slices.Index(siblings, f.lastSiblings[shard]), 0)
	var holders, others []node.ID
	for _, sibling := range slices.Concat(siblings[first:], siblings[:first]) {
		inventory := f.peers.GetInventory(sibling)
		if inventory != nil && inventory.Holdings.ListStored(shard).Intersect(ledgerrpc.BatchRanges{{First: batch, Last: batch}}) != nil {
			holders = append(holders, sibling)
		} else {
			others = append(others, sibling)
		}
	}
	return append(holders, others...)
}

// fetchFromSiblings cycles through each shard's sources.
func (f *fetcher) fetchFromSiblings(batch uint64, shards []int, attempt int) {
	shardsBySibling := map[node.ID][]int{}
	for _, shard := range shards {
		if sources := f.listSources(batch, shard); len(sources) > 0 {
			sibling := sources[attempt%len(sources)]
			shardsBySibling[sibling] = append(shardsBySibling[sibling], shard)
		}
	}
	for _, sibling := range slices.SortedFunc(maps.Keys(shardsBySibling), node.ID.Compare) {
		f.environment.Send(sibling, ledgerrpc.Fetch{Batch: batch, Shards: shardsBySibling[sibling]}.Message())
		f.environment.Metrics().AddCounter("ledger_fetches", 1)
	}
}
