package chunks

import (
	"errors"
	"iter"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const requestVersion = 1

const (
	// fetchScanInterval separates the scans for missing chunks. A chunk that is
	// only reported is requested on its second scan, because it is usually in
	// transit from its gateway.
	fetchScanInterval = 10 * time.Millisecond
	// fetchBudgetBytes bounds the outstanding requests for the pipeline, for the
	// proposal and for each reporter. maxRequestedChunks bounds their count.
	fetchBudgetBytes   = 8 << 20
	maxRequestedChunks = 512
	// maxFetchBackoff bounds the retry delay, in retry intervals.
	maxFetchBackoff = 4
)

// Fetcher requests missing chunks from other matchers and serves their requests.
// Each scan derives the missing chunks afresh, so nothing has to be cancelled.
type Fetcher struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Group
	store       *store.Chunks
	getDemand   func() Demand

	requests        map[sequencer.Reference]*chunkRequest
	isScanScheduled bool
	// rotation spreads the requests over the peers.
	rotation int
	// isUnresponsive and readCounts are indexed by matcher. A peer is unresponsive
	// from an unanswered request until it sends a chunk.
	isUnresponsive []bool
	readCounts     []int
}

// Demand lists the chunks that a matcher needs, whether it has them or not.
type Demand struct {
	// Proposed holds those of the current proposal, and Finalized those of the next batches to clear.
	Proposed, Finalized []sequencer.Reference
	// Reported yields each chunk that a future marker may select, with a matcher that lists it.
	Reported iter.Seq2[sequencer.Reference, int]
}

// NewFetcher returns a Fetcher that calls getDemand in each scan.
func NewFetcher(environment node.Environment, network *protocol.Network, group *peers.Group, log *store.Chunks, getDemand func() Demand) *Fetcher {
	return &Fetcher{
		environment: environment, network: network, peers: group, store: log, getDemand: getDemand,
		isUnresponsive: make([]bool, len(network.Matchers)), readCounts: make([]int, len(network.Matchers)),
	}
}

// RecordResponse notes that matcher has sent a chunk.
func (f *Fetcher) RecordResponse(matcher int) { f.isUnresponsive[matcher] = false }

type chunkRequest struct {
	reference sequencer.Reference
	// isRequired is set if a proposed or finalized marker selects the chunk.
	isRequired bool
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
	if len(missing) == 0 {
		return
	}
	f.ScheduleScan()
	digests := make([][]protocol.Hash, len(f.network.Matchers))
	for _, request := range missing {
		if f.environment.Now() < request.sendAt {
			continue
		}
		f.startAttempt(request)
		for _, target := range request.lastTargets {
			digests[target] = append(digests[target], request.reference.Digest)
		}
	}
	for matcher := range digests {
		for part := range slices.Chunk(digests[matcher], maxRequestedChunks) {
			f.environment.Metrics().AddCounter("requested_chunks", uint64(len(part)))
			f.peers.Send(matcher, peers.KindChunkRequest, EncodeRequest(part))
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
			request.isRequired, request.reporters = false, nil
			f.requests[chunk], missing = request, append(missing, request)
		}
		return f.requests[chunk]
	}
	for _, chunks := range [][]sequencer.Reference{demand.Proposed, demand.Finalized} {
		var usedBytes int
		for _, chunk := range chunks {
			if !f.store.Contains(chunk) && reserveFetchBudget(&usedBytes, chunk) {
				ensureRequest(chunk, 0).isRequired = true
			}
		}
	}
	usedBytes := make([]int, len(f.network.Matchers))
	for chunk, reporter := range demand.Reported {
		if !f.store.Contains(chunk) && reserveFetchBudget(&usedBytes[reporter], chunk) {
			request := ensureRequest(chunk, fetchScanInterval)
			request.reporters = append(request.reporters, reporter)
		}
	}
	return missing
}

// reserveFetchBudget charges chunk to usedBytes and reports whether it fits.
func reserveFetchBudget(usedBytes *int, chunk sequencer.Reference) bool {
	byteCount := chunk.Size
	if chunk.Kind == protocol.ChunkCommit {
		byteCount *= protocol.EnvelopeBytes
	}
	*usedBytes += max(byteCount, fetchBudgetBytes/maxRequestedChunks)
	return *usedBytes <= fetchBudgetBytes
}

// startAttempt chooses the next targets: one peer at first, and then f + 1. A
// retry moves on from the last targets, so it eventually reaches every peer.
func (f *Fetcher) startAttempt(request *chunkRequest) {
	f.rotation++
	start, targetCount := f.rotation, 1
	for _, target := range request.lastTargets {
		f.isUnresponsive[target], start, targetCount = true, target+1, f.network.MaxFaulty()+1
	}
	var preferred, others []int
	for offset := range f.network.Matchers {
		peer := (start + offset) % len(f.network.Matchers)
		mayHold := len(request.reporters) == 0 || slices.Contains(request.reporters, peer)
		switch {
		case !f.peers.IsConnected(peer) || (!mayHold && !request.isRequired):
		case request.attemptCount == 0 && mayHold && !f.isUnresponsive[peer]:
			preferred = append(preferred, peer)
		default:
			others = append(others, peer)
		}
	}
	targets := slices.Concat(preferred, others)
	request.lastTargets = targets[:min(len(targets), targetCount)]
	request.attemptCount++
	request.sendAt = f.environment.Now() + time.Duration(min(request.attemptCount, maxFetchBackoff))*f.network.Parameters.ViewTimeout()
}

// EncodeRequest returns the payload of peers.KindChunkRequest.
func EncodeRequest(digests []protocol.Hash) []byte {
	return codec.AppendHashes([]byte{requestVersion}, digests)
}

func decodeChunkRequest(payload []byte) ([]protocol.Hash, error) {
	decoder := codec.NewDecoder(payload)
	decoder.Version(requestVersion)
	digests := decoder.Hashes()
	return digests, errors.Join(decoder.Finish(), protocol.CheckRange("requested chunk count", len(digests), 1, maxRequestedChunks))
}

// HandleRequest sends a peer the requested chunks that are stored.
func (f *Fetcher) HandleRequest(from int, payload []byte) error {
	digests, err := decodeChunkRequest(payload)
	if err != nil {
		return err
	}
	for _, digest := range digests[:min(len(digests), maxRequestedChunks-f.readCounts[from])] {
		var encoded []byte
		f.readCounts[from]++
		f.store.Read(digest, func(stored []byte) { encoded = stored }, func() {
			if f.readCounts[from]--; encoded != nil {
				f.peers.Send(from, node.KindChunk, encoded)
			}
		})
	}
	return nil
}
