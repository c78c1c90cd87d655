package chunks

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/window"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// fetchScanInterval separates the scans for missing chunks. A chunk that is
	// only reported is requested on its second scan, because it is usually in
	// transit from its gateway.
	fetchScanInterval = 10 * time.Millisecond
	// requiredBudgetBytes bounds the outstanding requests for the pipeline and for the proposal, and
	// fetchBudgetBytes those for each reporter. maxRequestedChunks bounds the chunks of one message.
	requiredBudgetBytes = 16 << 20
	fetchBudgetBytes    = 8 << 20
	maxRequestedChunks  = 512
	// unresponsiveBudgetBytes replaces fetchBudgetBytes for an unresponsive reporter, whose chunks may be invented.
	unresponsiveBudgetBytes = 64 << 10
	// timeoutMemory is the time for which a peer that missed a request is not the first choice.
	timeoutMemory = 10 * time.Second
)

// Fetcher requests missing chunks from other matchers. Each scan derives the requests afresh,
// so nothing has to be cancelled, and visits only the chunks within the budgets.
type Fetcher struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Group
	store       *store.Chunks
	windows     *window.Set
	getDemand   func() Demand

	requests        map[sequencer.Reference]*chunkRequest
	isScanScheduled bool
	// rotation spreads the requests over the peers.
	rotation int
	// sources is indexed by matcher.
	sources []source
	// reported holds the chunks of each report that were missing at the last look.
	reported map[*sequencer.Report][]sequencer.Reference
	// supplied holds the true references of the chunks that have arrived since the last scan, by digest.
	supplied map[protocol.Hash]sequencer.Reference
}

// source is how a peer has answered requests.
type source struct {
	// isUnresponsive holds from an unanswered request until the peer supplies a requested chunk.
	isUnresponsive bool
	// avoidedUntil is timeoutMemory after the last unanswered request.
	avoidedUntil time.Duration
	// deadlines holds the timeouts of its unanswered requests for chunks that are only reported, and
	// outstandingBytes their cost. They outlast the report, so a reporter gains no budget by replacing that.
	deadlines        map[sequencer.Reference]time.Duration
	outstandingBytes int
}

func (s *source) getBudgetBytes() int {
	if s.isUnresponsive {
		return unresponsiveBudgetBytes
	}
	return fetchBudgetBytes
}

func (s *source) recordTimeout(now time.Duration) {
	s.isUnresponsive, s.avoidedUntil = true, now+timeoutMemory
}

func (s *source) addOutstanding(chunk sequencer.Reference, deadline time.Duration) {
	if s.deadlines == nil {
		s.deadlines = map[sequencer.Reference]time.Duration{}
	}
	s.removeOutstanding(chunk)
	s.deadlines[chunk] = deadline
	s.outstandingBytes += getFetchCost(chunk)
}

func (s *source) removeOutstanding(chunk sequencer.Reference) (existed bool) {
	_, existed = s.deadlines[chunk]
	if existed {
		delete(s.deadlines, chunk)
		s.outstandingBytes -= getFetchCost(chunk)
	}
	return existed
}

// Demand lists the chunks that a matcher needs, whether it has them or not.
type Demand struct {
	// Proposed holds those of the current proposal, and Finalized those of the next batches to clear.
	Proposed, Finalized []sequencer.Reference
	// Reports list the chunks that a marker after State may select.
	Reports []*sequencer.Report
	State   sequencer.State
}

// NewFetcher returns a Fetcher that calls getDemand in each scan.
func NewFetcher(environment node.Environment, network *protocol.Network, group *peers.Group, log *store.Chunks, windows *window.Set, getDemand func() Demand) *Fetcher {
	return &Fetcher{
		environment: environment, network: network, peers: group, store: log, windows: windows, getDemand: getDemand,
		sources: make([]source, len(network.Matchers)), supplied: map[protocol.Hash]sequencer.Reference{},
	}
}

// RecordResponse notes that matcher has sent the valid chunk.
func (f *Fetcher) RecordResponse(chunk sequencer.Reference, matcher int) {
	if len(f.requests) > 0 {
		f.supplied[chunk.Digest] = chunk
	}
	wasOutstanding := f.sources[matcher].removeOutstanding(chunk)
	if wasOutstanding || f.requests[chunk] != nil {
		f.sources[matcher].isUnresponsive = false
	}
}

type chunkRequest struct {
	reference sequencer.Reference
	// isRequired is set if a proposed or finalized marker selects the chunk.
	isRequired bool
	// isProposed is set if a proposed marker selects the chunk. Its reference may then be a liar's.
	isProposed bool
	// isRefuted is set once the chunk with its digest has turned out to have another reference.
	isRefuted bool
	// reporters list the chunk in their reports.
	reporters    []int
	sendAt       time.Duration
	attemptCount int
	lastTargets  []int
}

// ScheduleScan makes sure that a scan follows within fetchScanInterval.
func (f *Fetcher) ScheduleScan() {
	if !f.isScanScheduled {
		f.isScanScheduled = true
		f.environment.After(fetchScanInterval, f.requestMissing)
	}
}

// IsRequired reports whether chunk is being fetched for a proposed or finalized marker.
func (f *Fetcher) IsRequired(chunk sequencer.Reference) bool {
	return f.requests[chunk] != nil && f.requests[chunk].isRequired
}

func (f *Fetcher) requestMissing() {
	f.isScanScheduled = false
	missing := f.findMissing()
	f.expireOutstanding()
	if len(missing) == 0 {
		return
	}
	f.ScheduleScan()
	requests := make([][]*chunkRequest, len(f.network.Matchers))
	var checks []protocol.Hash
	for _, request := range missing {
		if request.isRefuted || f.environment.Now() < request.sendAt {
			continue
		}
		if request.needsStoredCheck() {
			checks = append(checks, request.reference.Digest)
		}
		f.startAttempt(request)
		for _, target := range request.lastTargets {
			requests[target] = append(requests[target], request)
		}
	}
	for matcher := range requests {
		if f.peers.IsConnected(matcher) {
			f.sendRequests(matcher, requests[matcher], checks)
		}
	}
}

// sendRequests requests as many of checks as fit in the last message.
func (f *Fetcher) sendRequests(matcher int, requests []*chunkRequest, checks []protocol.Hash) {
	for ; len(requests) > maxRequestedChunks; requests = requests[maxRequestedChunks:] {
		f.sendRequest(matcher, requests[:maxRequestedChunks], nil)
	}
	if len(requests)+len(checks) > 0 {
		f.sendRequest(matcher, requests, checks[:min(len(checks), maxRequestedChunks-len(requests))])
	}
}

// sendRequest expects all that a correct matcher may answer. A Server goes by digests alone, so the
// size in a reference bounds its answer only if the reference is finalized, or is that matcher's own.
func (f *Fetcher) sendRequest(matcher int, requests []*chunkRequest, checks []protocol.Hash) {
	digests, expectedBytes := make([]protocol.Hash, len(requests)), 0
	for i, request := range requests {
		digests[i] = request.reference.Digest
		if request.isProposed {
			expectedBytes += protocol.MaxChunkBytes
		} else {
			expectedBytes += request.reference.GetMaxBytes()
		}
	}
	f.environment.PeerLimits().ExpectMessages(node.Matcher(matcher), node.KindChunk, len(requests), min(expectedBytes, maxResponseBytes))
	f.environment.Metrics().AddCounter("requested_chunks", uint64(len(requests)))
	f.peers.Send(matcher, peers.KindChunkRequest, Request{digests, checks}.Encode())
}

// expireOutstanding frees the budget of the requests whose chunk is stored or overdue.
func (f *Fetcher) expireOutstanding() {
	now := f.environment.Now()
	for matcher := range f.sources {
		source := &f.sources[matcher]
		for chunk, deadline := range source.deadlines {
			if f.store.Contains(chunk) {
				source.removeOutstanding(chunk)
			} else if now >= deadline {
				source.removeOutstanding(chunk)
				source.recordTimeout(now)
			}
		}
	}
}

// findMissing replaces f.requests and returns them in a deterministic order.
func (f *Fetcher) findMissing() (missing []*chunkRequest) {
	previous, demand := f.requests, f.getDemand()
	f.requests = map[sequencer.Reference]*chunkRequest{}
	ensureRequest := func(chunk sequencer.Reference, delay time.Duration) *chunkRequest {
		if f.requests[chunk] == nil {
			request := previous[chunk]
			if request == nil {
				request = &chunkRequest{reference: chunk, sendAt: f.environment.Now() + delay}
			}
			request.isRequired, request.isProposed, request.reporters = false, false, nil
			if actual, isSupplied := f.supplied[chunk.Digest]; isSupplied && actual != chunk || f.store.HasDigest(chunk.Digest) {
				request.isRefuted = true
			}
			f.requests[chunk], missing = request, append(missing, request)
		}
		return f.requests[chunk]
	}
	requireChunks := func(chunks []sequencer.Reference, isProposed bool) {
		var usedBytes int
		for _, chunk := range chunks {
			if usedBytes < requiredBudgetBytes && !f.store.Contains(chunk) {
				usedBytes += getFetchCost(chunk)
				request := ensureRequest(chunk, 0)
				request.isRequired, request.isProposed = true, isProposed
			}
		}
	}
	requireChunks(demand.Proposed, true)
	requireChunks(demand.Finalized, false)
	f.visitReported(demand, func(chunk sequencer.Reference, reporter int) {
		request := ensureRequest(chunk, fetchScanInterval)
		request.reporters = append(request.reporters, reporter)
	})
	clear(f.supplied)
	return missing
}

// visitReported visits each reporter's missing chunks, up to its budget and their gateways' windows. It reads a whole report only once.
func (f *Fetcher) visitReported(demand Demand, visit func(chunk sequencer.Reference, reporter int)) {
	isUnneeded := func(chunk sequencer.Reference) bool {
		return f.store.Contains(chunk) || demand.State.IsObsolete(&chunk.ChunkHeader)
	}
	previous, usedBytes := f.reported, make([]int, len(f.sources))
	f.reported = make(map[*sequencer.Report][]sequencer.Reference, len(demand.Reports))
	for _, report := range demand.Reports {
		reporter, budgetBytes := int(report.Signer), f.sources[report.Signer].getBudgetBytes()
		chunks, isKnown := previous[report]
		if !isKnown {
			chunks = slices.Clone(report.Chunks)
		}
		// The visited chunks move behind the unneeded ones, so the rest of the list is not touched.
		keptCount, readCount, visitedSizes := 0, 0, map[uint16]int{}
		for ; readCount < len(chunks) && usedBytes[reporter] < budgetBytes; readCount++ {
			if chunk := chunks[readCount]; !isUnneeded(chunk) {
				usedBytes[reporter] += getFetchCost(chunk)
				if chunk.Kind == protocol.ChunkReveal || f.windows.CanAccept(int(chunk.Gateway), visitedSizes[chunk.Gateway]) {
					visitedSizes[chunk.Gateway] += chunk.Size
					visit(chunk, reporter)
				}
				chunks[keptCount] = chunk
				keptCount++
			}
		}
		copy(chunks[readCount-keptCount:], chunks[:keptCount])
		f.reported[report] = chunks[readCount-keptCount:]
	}
}

// getFetchCost returns the part of a budget that chunk takes.
func getFetchCost(chunk sequencer.Reference) int {
	return max(chunk.GetMaxBytes(), fetchBudgetBytes/maxRequestedChunks)
}

// startAttempt chooses the next targets: one peer at first, and then f + 1. A
// retry moves on from the last targets, so it eventually reaches every peer.
func (f *Fetcher) startAttempt(request *chunkRequest) {
	f.rotation++
	start, targetCount := f.rotation, 1
	for _, target := range request.lastTargets {
		f.sources[target].recordTimeout(f.environment.Now())
		start, targetCount = target+1, f.network.MaxFaulty()+1
	}
	var preferred, others []int
	for offset := range f.network.Matchers {
		peer := (start + offset) % len(f.network.Matchers)
		mayHold := len(request.reporters) == 0 || slices.Contains(request.reporters, peer)
		hasBudget := f.sources[peer].outstandingBytes < f.sources[peer].getBudgetBytes()
		switch {
		case !f.peers.IsConnected(peer) || (!request.isRequired && (!mayHold || !hasBudget)):
		case request.attemptCount == 0 && mayHold && !f.sources[peer].isUnresponsive:
			preferred = append(preferred, peer)
		default:
			others = append(others, peer)
		}
	}
	slices.SortStableFunc(preferred, func(a, b int) int {
		return cmp.Compare(max(f.sources[a].avoidedUntil, f.environment.Now()), max(f.sources[b].avoidedUntil, f.environment.Now()))
	})
	targets := slices.Concat(preferred, others)
	request.lastTargets = targets[:min(len(targets), targetCount)]
	request.sendAt = f.environment.Now() + f.peers.ComputeRetryDelay(f.network, request.attemptCount)
	request.attemptCount++
	if !request.isRequired {
		for _, target := range request.lastTargets {
			f.sources[target].addOutstanding(request.reference, request.sendAt)
		}
	}
}
