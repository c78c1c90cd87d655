package chunks

import (
	"errors"
	"slices"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	requestVersion = 2
	// maxReadBytes bounds the chunks that one job reads. The peer requests the others again.
	maxReadBytes = requiredBudgetBytes
	// maxResponseBytes bounds the chunks that answer one request.
	maxResponseBytes = maxReadBytes + protocol.MaxChunkBytes
	// maxWaitingDigests bounds one peer's requested chunks that wait for its running job.
	maxWaitingDigests = 2 * maxRequestedChunks
)

// Request is the content of peers.KindChunkRequest. It lists at most maxRequestedChunks digests in all.
type Request struct {
	// Chunks names the chunks to send, and Checks those whose stored SignatureCheck to send.
	Chunks, Checks []protocol.Hash
}

// Encode returns the canonical bytes of r.
func (r Request) Encode() []byte {
	return codec.AppendHashes(codec.AppendHashes([]byte{requestVersion}, r.Chunks), r.Checks)
}

func decodeRequest(payload []byte) (Request, error) {
	decoder := codec.NewDecoder(payload)
	decoder.Version(requestVersion)
	request := Request{decoder.Hashes(), decoder.Hashes()}
	return request, errors.Join(decoder.Finish(), protocol.CheckRange("requested chunk and check count", len(request.Chunks)+len(request.Checks), 1, maxRequestedChunks))
}

// Server sends stored chunks to the matchers that request them. Each peer's reads run on a queue
// of their own, so they take no worker from the current batch.
type Server struct {
	environment node.Environment
	peers       *peers.Group
	store       *store.Chunks
	readers     map[int]*peerReader
}

type peerReader struct {
	queue   node.Queue
	isBusy  bool
	waiting []protocol.Hash
}

// NewServer returns a Server of the chunks in log.
func NewServer(environment node.Environment, group *peers.Group, log *store.Chunks) *Server {
	return &Server{environment: environment, peers: group, store: log, readers: map[int]*peerReader{}}
}

// HandleRequest sends a peer each of the requested chunks and checks that is stored, once.
func (s *Server) HandleRequest(from int, payload []byte) error {
	request, err := decodeRequest(payload)
	if err != nil {
		return err
	}
	s.sendStoredChecks(from, request.Checks)
	if s.readers[from] == nil {
		s.readers[from] = &peerReader{queue: s.environment.NewQueue()}
	}
	reader := s.readers[from]
	reader.waiting = append(reader.waiting, request.Chunks[:min(len(request.Chunks), maxWaitingDigests-len(reader.waiting))]...)
	s.startJob(from, reader)
	return nil
}

func (s *Server) startJob(peer int, reader *peerReader) {
	if reader.isBusy || len(reader.waiting) == 0 {
		return
	}
	isListed := map[protocol.Hash]bool{}
	digests := slices.DeleteFunc(reader.waiting, func(digest protocol.Hash) bool {
		isRepeated := isListed[digest]
		isListed[digest] = true
		return isRepeated || !s.store.HasDigest(digest)
	})
	reader.waiting, reader.isBusy = nil, true
	reads := make([]func() ([]byte, error), len(digests))
	for i, digest := range digests {
		reads[i] = s.store.Locate(digest)
	}
	var chunks [][]byte
	reader.queue.Run(func() { chunks = readChunks(reads) }, func() {
		for i, encoded := range chunks {
			if encoded != nil {
				s.peers.Send(peer, node.KindChunk, encoded)
			} else {
				s.store.Read(digests[i], func([]byte) {}, func() {}) // That forgets an unreadable chunk.
			}
		}
		reader.isBusy = false
		s.startJob(peer, reader)
	})
}

// readChunks runs off the event loop. It stops at maxReadBytes, and returns nil for an unreadable chunk.
func readChunks(reads []func() ([]byte, error)) (chunks [][]byte) {
	for byteCount := 0; len(chunks) < len(reads) && byteCount < maxReadBytes; {
		encoded, err := reads[len(chunks)]()
		if err != nil {
			encoded = nil
		}
		chunks = append(chunks, encoded)
		byteCount += len(encoded)
	}
	return chunks
}
