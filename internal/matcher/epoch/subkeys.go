package epoch

import (
	"time"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// Every limit is per gateway, so a gateway that replays a trader's request delays only its own clients.
const (
	maxQueuedRequests       = 1 << 16
	maxQueuedTraderRequests = 16
	// The limits are per key, so that a trader's leaked key cannot keep a full one from sealing its revocation.
	// A key may have maxWindowRequests requests queued in each rateWindow.
	maxWindowRequests = 32
	rateWindow        = time.Second
	// maxTaskRequests bounds the requests that are answered before those of the next gateway.
	maxTaskRequests = 32
)

// SubkeyService answers traders' subkey requests off the event loop, one task at a time,
// in round-robin order of gateways.
type SubkeyService struct {
	config       Config
	epochs       *Manager
	isRegistered func(protocol.TraderID, protocol.PublicKey) bool
	worker       node.Queue

	queues map[int]*requestQueue
	// waiting lists the queues that have requests. While it is not empty, the first has a task running.
	waiting []*requestQueue
}

type subkeyJob struct {
	request escrow.SubkeyRequest
	keyring *escrow.Keyring
}

type requester struct {
	trader protocol.TraderID
	key    protocol.PublicKey
}

func getRequester(request *escrow.SubkeyRequest) requester {
	return requester{request.Trader, request.Key}
}

// requestQueue holds the unanswered requests of one gateway.
type requestQueue struct {
	gateway      int
	jobs         []subkeyJob
	isQueued     map[escrow.SubkeyRequest]bool
	queuedCounts map[requester]int
	// windowCounts holds the requests since windowStart.
	windowCounts map[requester]int
	windowStart  time.Duration
}

// add reports whether job is within the limits, and if so queues it.
func (q *requestQueue) add(job subkeyJob, now time.Duration) bool {
	if q.windowCounts == nil || now-q.windowStart >= rateWindow {
		q.windowCounts, q.windowStart = map[requester]int{}, now
	}
	trader := getRequester(&job.request)
	if len(q.jobs) == maxQueuedRequests || q.queuedCounts[trader] == maxQueuedTraderRequests || q.windowCounts[trader] == maxWindowRequests {
		return false
	}
	if len(q.jobs) == 0 {
		q.isQueued, q.queuedCounts = map[escrow.SubkeyRequest]bool{}, map[requester]int{}
	}
	q.jobs, q.isQueued[job.request] = append(q.jobs, job), true
	q.queuedCounts[trader]++
	q.windowCounts[trader]++
	return true
}

// removeFirst removes count jobs, and frees the memory of a queue that becomes empty.
func (q *requestQueue) removeFirst(count int) {
	for i := range count {
		delete(q.isQueued, q.jobs[i].request)
		q.queuedCounts[getRequester(&q.jobs[i].request)]--
	}
	if q.jobs = q.jobs[count:]; len(q.jobs) == 0 {
		q.jobs, q.isQueued, q.queuedCounts = nil, nil, nil
	}
}

// NewSubkeyService serves the keyrings of epochs. It calls isRegistered on the event loop.
func NewSubkeyService(epochs *Manager, isRegistered func(protocol.TraderID, protocol.PublicKey) bool) *SubkeyService {
	return &SubkeyService{
		config: epochs.config, epochs: epochs, isRegistered: isRegistered,
		worker: epochs.config.Environment.NewQueue(), queues: map[int]*requestQueue{},
	}
}

// HandleRequests takes the payload of a node.KindSubkeyRequests.
func (s *SubkeyService) HandleRequests(gateway int, payload []byte) error {
	requests, err := escrow.DecodeSubkeyRequests(payload)
	if err != nil {
		return err
	}
	if s.queues[gateway] == nil {
		s.queues[gateway] = &requestQueue{gateway: gateway}
	}
	queue := s.queues[gateway]
	wasEmpty := len(queue.jobs) == 0
	var refusals []byte
	for i := range requests {
		if status := s.enqueueRequest(queue, &requests[i]); status != escrow.SubkeysGranted {
			refusals = s.appendRefusal(refusals, &requests[i], status)
		}
	}
	s.sendResponses(gateway, refusals)
	if wasEmpty && len(queue.jobs) > 0 {
		if s.waiting = append(s.waiting, queue); len(s.waiting) == 1 {
			s.startTask()
		}
	}
	return nil
}

// enqueueRequest returns the reason for a refusal, or SubkeysGranted if request is now queued.
func (s *SubkeyService) enqueueRequest(queue *requestQueue, request *escrow.SubkeyRequest) escrow.SubkeyStatus {
	switch keyring := s.epochs.getServedKeyring(request.Epoch); {
	case keyring == nil:
		return escrow.SubkeysUnknownEpoch
	case !s.isRegistered(request.Trader, request.Key):
		return escrow.SubkeysUnknownKey
	case !queue.isQueued[*request] && !queue.add(subkeyJob{*request, keyring}, s.config.Environment.Now()):
		return escrow.SubkeysOverloaded
	}
	return escrow.SubkeysGranted
}

func (s *SubkeyService) startTask() {
	queue, batch := s.waiting[0], s.epochs.nextBatch
	jobs := queue.jobs[:min(len(queue.jobs), maxTaskRequests)]
	var responses []byte
	s.worker.Run(func() { responses = s.answerRequests(jobs, batch) }, func() {
		s.sendResponses(queue.gateway, responses)
		s.waiting = s.waiting[1:]
		if queue.removeFirst(len(jobs)); len(queue.jobs) > 0 {
			s.waiting = append(s.waiting, queue)
		}
		if len(s.waiting) > 0 {
			s.startTask()
		}
	})
}

// answerRequests runs off the event loop.
func (s *SubkeyService) answerRequests(jobs []subkeyJob, batch uint64) (responses []byte) {
	items := make([]signature.Item, len(jobs))
	for i := range jobs {
		request := &jobs[i].request
		items[i] = signature.Item{Key: request.Key, Digest: request.Digest(s.config.Network), Signature: request.Signature, IsKeyRare: true}
	}
	// valid holds consecutive requests of one keyring.
	var valid []escrow.SubkeyRequest
	for i, isValid := range signature.VerifyBatch(items) {
		if isValid {
			valid = append(valid, jobs[i].request)
		} else {
			responses = s.appendRefusal(responses, &jobs[i].request, escrow.SubkeysInvalidRequest)
		}
		if len(valid) > 0 && (i+1 == len(jobs) || jobs[i+1].keyring != jobs[i].keyring) {
			for _, response := range jobs[i].keyring.GrantSubkeys(s.config.Network, s.config.Key, batch, valid...) {
				responses = response.Append(responses)
			}
			s.config.Environment.Metrics().AddCounter("served_subkey_requests", uint64(len(valid)))
			valid = valid[:0]
		}
	}
	return responses
}

func (s *SubkeyService) appendRefusal(buffer []byte, request *escrow.SubkeyRequest, status escrow.SubkeyStatus) []byte {
	s.config.Environment.Metrics().AddCounter("refused_subkey_requests", 1)
	refusal := escrow.SubkeyResponse{
		Trader: request.Trader, RequestDigest: request.Digest(s.config.Network), Matcher: uint8(s.config.Peers.Index()), Status: status,
	}
	return refusal.Append(buffer)
}

func (s *SubkeyService) sendResponses(gateway int, responses []byte) {
	if len(responses) > 0 {
		s.config.Environment.Send(node.Gateway(gateway), node.Message{Kind: node.KindSubkeyResponses, Payload: responses})
	}
}
