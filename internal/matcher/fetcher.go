package matcher

import (
	"errors"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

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

// fetcher requests missing chunks from other matchers and serves their requests.
// Each scan derives the missing chunks afresh, so nothing has to be cancelled.
type fetcher struct {
	*host
	store   *store.Chunks
	orderer *orderer
	// listAwaitedChunks returns the chunks of finalized markers that are needed next.
	listAwaitedChunks func() []sequencer.Reference

	requests        map[sequencer.Reference]*chunkRequest
	isScanScheduled bool
	// rotation spreads the requests over the peers.
	rotation int
	// isUnresponsive and readCounts are indexed by matcher. A peer is unresponsive
	// from an unanswered request until it sends a chunk.
	isUnresponsive []bool
	readCounts     []int
}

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

// scheduleScan makes sure that a scan follows within fetchScanInterval.
func (f *fetcher) scheduleScan() {
	if !f.isScanScheduled {
		f.isScanScheduled = true
		// The plain Environment keeps a scan from counting as an event that schedules the next.
		f.Environment.After(fetchScanInterval, f.requestMissing)
	}
}

func (f *fetcher) isRequired(chunk sequencer.Reference) bool {
	return f.requests[chunk] != nil && f.requests[chunk].isRequired
}

func (f *fetcher) requestMissing() {
	f.isScanScheduled = false
	missing := f.findMissing()
	if len(missing) == 0 {
		return
	}
	f.scheduleScan()
	digests := make([][]protocol.Hash, len(f.network.Matchers))
	for _, request := range missing {
		if f.Now() < request.sendAt {
			continue
		}
		f.startAttempt(request)
		for _, target := range request.lastTargets {
			digests[target] = append(digests[target], request.reference.Digest)
		}
	}
	for matcher := range digests {
		for part := range slices.Chunk(digests[matcher], maxRequestedChunks) {
			f.Metrics().AddCounter("requested_chunks", uint64(len(part)))
			f.sendToMatcher(matcher, KindChunkRequest, encodeChunkRequest(part))
		}
	}
}

// findMissing replaces f.requests and returns them in a deterministic order.
func (f *fetcher) findMissing() (missing []*chunkRequest) {
	previous := f.requests
	f.requests = map[sequencer.Reference]*chunkRequest{}
	ensureRequest := func(chunk sequencer.Reference, delay time.Duration) *chunkRequest {
		if f.requests[chunk] == nil {
			request := previous[chunk]
			if request == nil {
				request = &chunkRequest{reference: chunk, sendAt: f.Now() + delay}
			}
			request.isRequired, request.reporters = false, nil
			f.requests[chunk], missing = request, append(missing, request)
		}
		return f.requests[chunk]
	}
	for _, chunks := range [][]sequencer.Reference{f.orderer.listProposedChunks(), f.listAwaitedChunks()} {
		var usedBytes int
		for _, chunk := range chunks {
			if !f.store.Contains(chunk) && reserveFetchBudget(&usedBytes, chunk) {
				ensureRequest(chunk, 0).isRequired = true
			}
		}
	}
	usedBytes := make([]int, len(f.network.Matchers))
	for _, report := range f.orderer.reports.List() {
		for _, chunk := range report.Chunks {
			if !f.store.Contains(chunk) && !f.orderer.finalized.IsObsolete(&chunk.ChunkHeader) && reserveFetchBudget(&usedBytes[report.Signer], chunk) {
				request := ensureRequest(chunk, fetchScanInterval)
				request.reporters = append(request.reporters, int(report.Signer))
			}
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
func (f *fetcher) startAttempt(request *chunkRequest) {
	f.rotation++
	start, targetCount := f.rotation, 1
	for _, target := range request.lastTargets {
		f.isUnresponsive[target], start, targetCount = true, target+1, f.network.MaxFaulty()+1
	}
	var preferred, others []int
	for offset := range f.isConnected {
		peer := (start + offset) % len(f.isConnected)
		mayHold := len(request.reporters) == 0 || slices.Contains(request.reporters, peer)
		switch {
		case !f.isConnected[peer] || (!mayHold && !request.isRequired):
		case request.attemptCount == 0 && mayHold && !f.isUnresponsive[peer]:
			preferred = append(preferred, peer)
		default:
			others = append(others, peer)
		}
	}
	targets := slices.Concat(preferred, others)
	request.lastTargets = targets[:min(len(targets), targetCount)]
	request.attemptCount++
	request.sendAt = f.Now() + time.Duration(min(request.attemptCount, maxFetchBackoff))*f.getRetryInterval()
}

func encodeChunkRequest(digests []protocol.Hash) []byte {
	return codec.AppendHashes([]byte{protocol.FormatVersion}, digests)
}

func decodeChunkRequest(payload []byte) ([]protocol.Hash, error) {
	decoder := codec.NewDecoder(payload)
	decoder.Version(protocol.FormatVersion)
	digests := decoder.Hashes()
	return digests, errors.Join(decoder.Finish(), protocol.CheckRange("requested chunk count", len(digests), 1, maxRequestedChunks))
}

func (f *fetcher) handleRequest(from int, payload []byte) error {
	digests, err := decodeChunkRequest(payload)
	if err != nil {
		return err
	}
	for _, digest := range digests[:min(len(digests), maxRequestedChunks-f.readCounts[from])] {
		var encoded []byte
		f.readCounts[from]++
		f.store.Read(digest, func(stored []byte) { encoded = stored }, func() {
			if f.readCounts[from]--; encoded != nil {
				f.sendToMatcher(from, node.KindChunk, encoded)
			}
		})
	}
	return nil
}
