package ledgerclient

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// maxRequests bounds the unanswered queries over all shards.
	maxRequests = 1 << 16
	// After firstRequestTimeout a query is also sent to the next replica. The
	// timeout then doubles, so that a query fails after about three seconds.
	firstRequestTimeout = 50 * time.Millisecond
	// A page that starts oldHistoryBatches back may come from the archive, and a shorter
	// timeout than minOldHistoryTimeout would make every replica decode it. A snapshot takes as long.
	oldHistoryBatches    = 256
	minOldHistoryTimeout = 800 * time.Millisecond
	maxRequestAttempts   = 6
	// A background request is repeated every minOldHistoryTimeout for maxBackgroundAttempts more, while a replica is reachable and none has refused it.
	maxBackgroundAttempts = 40
	// A replica counts as responding for minReplicaSilence after its last reply to any query.
	minReplicaSilence = 3 * firstRequestTimeout
	// Replies above maxInlineReplyBytes are decoded, and those above maxInlineMergeCost are merged, off the event loop.
	maxInlineReplyBytes = 16 << 10
	maxInlineMergeCost  = 500 * time.Microsecond
)

// request is an unanswered query to one shard.
type request struct {
	query ledgerrpc.Query
	// nextReplica is where the next attempt starts to look for a usable replica.
	nextReplica  int
	attemptCount int
	// firstReplica got the first copy of query, if isSent is set.
	firstReplica node.ID
	isSent       bool
	// maxAttempts falls to the number of replicas once a refusal means that the batch has expired there.
	maxAttempts, refusalCount int
	// expiredHosts lists the ledger nodes that refused a state which they need not keep.
	expiredHosts []node.ID
	isBackground bool
	cancelTimer  func()
	done         func(*ledgerrpc.Reply, error)
}

// requester sends queries, and repeats each at other replicas until it has a reply or has used up its attempts.
type requester struct {
	environment node.Environment
	network     *protocol.Network
	replicas    *Replicas

	// requests has at most maxRequests entries, each with a running timer.
	requests      map[uint64]*request
	nextRequestID uint64
	// repliedAt is keyed by replica.
	repliedAt map[node.ID]time.Duration
	// renewedBatches maps a batch to the watermark at its last renewLease.
	renewedBatches map[uint64]uint64
	// queryReplicas holds, for each shard, the replica that replied last. Each subscriptionInterval resets it to the home replica.
	queryReplicas []int
}

func newRequester(environment node.Environment, network *protocol.Network, replicas *Replicas) *requester {
	return &requester{
		environment: environment, network: network, replicas: replicas, requests: map[uint64]*request{},
		repliedAt: map[node.ID]time.Duration{}, renewedBatches: map[uint64]uint64{}, queryReplicas: make([]int, network.Parameters.ShardCount),
	}
}

func (r *requester) resetQueryReplicas() {
	for shard := range r.queryReplicas {
		r.queryReplicas[shard] = r.replicas.getHomeIndex(shard)
	}
}

// sendQuery sends query to the replicas of its shard until one answers.
func (r *requester) sendQuery(query ledgerrpc.Query, done func(*ledgerrpc.Reply, error)) {
	r.startRequest(query, false, done)
}

func (r *requester) startRequest(query ledgerrpc.Query, isBackground bool, done func(*ledgerrpc.Reply, error)) {
	switch idCount := max(len(query.Traders), len(query.Accounts), len(query.Instruments)); {
	case !r.replicas.isReady || query.Batch > r.replicas.watermark.Batch():
		done(nil, fmt.Errorf("batch %d is not known to be settled, the watermark is %d: %w", query.Batch, r.replicas.watermark.Batch(), ErrUnavailable))
	case len(r.requests) >= maxRequests:
		done(nil, fmt.Errorf("%d queries are in progress: %w", len(r.requests), ErrUnavailable))
	case idCount > ledgerrpc.MaxQueryIDs:
		done(nil, fmt.Errorf("query has %d identifiers, expected at most %d: %w", idCount, ledgerrpc.MaxQueryIDs, ErrTooLarge))
	default:
		r.renewLease(&query)
		query.ID = r.nextRequestID
		r.nextRequestID++
		r.requests[query.ID] = &request{query: query, maxAttempts: maxRequestAttempts, nextReplica: r.queryReplicas[query.Shard], isBackground: isBackground, done: done}
		r.attemptRequest(r.requests[query.ID])
	}
}

func (r *requester) attemptRequest(request *request) {
	query := &request.query
	index, replica := r.replicas.findReplica(query.Shard, request.nextReplica, query.Batch)
	isExtended := request.attemptCount >= request.maxAttempts
	canExtend := request.isBackground && index >= 0 && request.refusalCount == 0 && request.attemptCount < request.maxAttempts+maxBackgroundAttempts
	if isExtended && !canExtend {
		r.finishRequest(request, &ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable})
		return
	}
	if index >= 0 {
		if !request.isSent {
			request.firstReplica, request.isSent = replica, true
		}
		query.StartTimeout = r.getStartTimeout(request)
		query.IsHedge = replica != request.firstReplica && r.isQueuedAtFirstReplica(request)
		r.environment.Send(replica, query.Message())
		request.nextReplica = index + 1
	}
	request.cancelTimer = r.environment.After(r.getAttemptTimeout(request, request.attemptCount), func() { r.attemptRequest(request) })
	request.attemptCount++
}

// getAttemptTimeout returns the time from the attempt at attemptIndex to the next one.
func (r *requester) getAttemptTimeout(request *request, attemptIndex int) time.Duration {
	if attemptIndex >= request.maxAttempts {
		return minOldHistoryTimeout
	}
	query, timeout := &request.query, firstRequestTimeout<<attemptIndex
	if query.Kind == ledgerrpc.QueryBalanceProof || query.Kind.IsHistory() && query.GetScanBatch(0)+oldHistoryBatches < r.replicas.watermark.Batch() {
		return max(timeout, minOldHistoryTimeout)
	}
	return timeout
}

// getStartTimeout returns the longest time from the current attempt until request fails, less a part for the read and its reply.
// A long queue would otherwise start each read just before it fails.
func (r *requester) getStartTimeout(request *request) time.Duration {
	const replyTimeDivisor = 8
	var remaining time.Duration
	attemptLimit := request.maxAttempts
	if request.isBackground {
		attemptLimit += maxBackgroundAttempts
	}
	for attemptIndex := request.attemptCount; attemptIndex < attemptLimit; attemptIndex++ {
		remaining += r.getAttemptTimeout(request, attemptIndex)
	}
	return remaining - remaining/replyTimeDivisor
}

// isQueuedAtFirstReplica reports whether the first replica has answered other queries lately, and so is working towards request.
// If every replica then read the query too, the ledger would lose most of its capacity exactly when it is saturated.
func (r *requester) isQueuedAtFirstReplica(request *request) bool {
	repliedAt, hasReplied := r.repliedAt[request.firstReplica]
	maxSilence := max(minReplicaSilence, r.getAttemptTimeout(request, request.attemptCount-1))
	return request.refusalCount == 0 && r.replicas.connected[request.firstReplica] && hasReplied && r.environment.Now()-repliedAt < maxSilence
}

func (r *requester) handleReply(ledger node.ID, payload []byte) {
	r.repliedAt[ledger] = r.environment.Now()
	var reply *ledgerrpc.Reply
	var err error
	r.runWork(len(payload) <= maxInlineReplyBytes, func() { reply, err = ledgerrpc.DecodeReply(payload) }, func() {
		if request := r.requests[reply.ID]; err == nil && request != nil {
			r.acceptReply(ledger, request, reply)
		} else if err != nil {
			r.environment.Metrics().AddCounter("invalid_messages", 1)
		}
	})
}

// runWork is node.Environment.Run, but calls both functions at once if isInline is set.
func (r *requester) runWork(isInline bool, work, done func()) {
	if !isInline {
		r.environment.Run(work, done)
		return
	}
	work()
	done()
}

func (r *requester) acceptReply(ledger node.ID, request *request, reply *ledgerrpc.Reply) {
	if reply.Status == ledgerrpc.StatusUnavailable {
		request.refusalCount++
		if r.mayHaveExpired(&request.query) {
			r.acceptExpiry(ledger, request, reply)
			return
		}
		// Once every replica may have been asked, the next attempt waits for the timer.
		if request.attemptCount < r.network.Parameters.ReplicaCount || request.refusalCount >= request.maxAttempts {
			request.cancelTimer()
			r.attemptRequest(request)
		}
		return
	}
	r.finishWithReply(ledger, request, reply)
}

// finishWithReply ends request, and makes the replica that answered the first one for the shard's next query.
func (r *requester) finishWithReply(ledger node.ID, request *request, reply *ledgerrpc.Reply) {
	request.cancelTimer()
	r.queryReplicas[request.query.Shard] = max(0, slices.Index(r.replicas.watermark.ListShardReplicas(request.query.Shard), ledger))
	r.finishRequest(request, reply)
}

// acceptExpiry asks the remaining replicas at once, and fails request as soon as most have refused, so that it does not
// wait for a slow one. A lease keeps a state on every replica, so one that has restarted is not enough to fail it.
func (r *requester) acceptExpiry(ledger node.ID, request *request, reply *ledgerrpc.Reply) {
	replicaCount := r.network.Parameters.ReplicaCount
	request.maxAttempts = min(request.maxAttempts, replicaCount)
	if !slices.Contains(request.expiredHosts, ledger) {
		request.expiredHosts = append(request.expiredHosts, ledger)
	}
	if 2*len(request.expiredHosts) > replicaCount || request.refusalCount >= request.maxAttempts {
		r.finishWithReply(ledger, request, reply)
		return
	}
	for request.attemptCount < request.maxAttempts {
		request.cancelTimer()
		r.attemptRequest(request)
	}
}

// mayHaveExpired reports whether query reads a state that no replica has to keep. A replica never regains
// one, so waiting for it would only hold the query's part of the gateway's budget.
func (r *requester) mayHaveExpired(query *ledgerrpc.Query) bool {
	return readsState(query) && query.Batch+r.network.Parameters.ScaleBatchCount(ledgerrpc.ReadableBatches) < r.replicas.watermark.Batch()
}

func (r *requester) finishRequest(request *request, reply *ledgerrpc.Reply) {
	delete(r.requests, request.query.ID)
	if err := reply.Status.Err(); err != nil {
		request.done(nil, fmt.Errorf("shard %d at batch %d: %w", request.query.Shard, request.query.Batch, err))
		return
	}
	request.done(reply, nil)
}

// gatherReplies sends queries concurrently. It passes done the first error, or
// the result of merge on the replies, which are in the order of queries.
func gatherReplies[T any](r *requester, queries []ledgerrpc.Query, done func(T, error), merge func([]*ledgerrpc.Reply) T) {
	gatherRequests(r, queries, false, done, merge)
}

func gatherRequests[T any](r *requester, queries []ledgerrpc.Query, isBackground bool, done func(T, error), merge func([]*ledgerrpc.Reply) T) {
	replies, remaining, failed := make([]*ledgerrpc.Reply, len(queries)), len(queries), false
	if remaining == 0 {
		done(merge(nil), nil)
	}
	for i := 0; i < len(queries) && !failed; i++ {
		r.startRequest(queries[i], isBackground, func(reply *ledgerrpc.Reply, err error) {
			if failed {
				return
			}
			replies[i], failed = reply, err != nil
			if remaining--; failed {
				var zero T
				done(zero, err)
			} else if remaining == 0 {
				var merged T
				r.runWork(sumCosts(replies) <= maxInlineMergeCost, func() { merged = merge(replies) }, func() { done(merged, nil) })
			}
		})
	}
}

func sumCosts(replies []*ledgerrpc.Reply) (cost time.Duration) {
	for _, reply := range replies {
		cost += reply.Cost
	}
	return cost
}
