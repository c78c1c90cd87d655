// Package query answers gateways' queries and peers' fetches, off the event loop. Each read
// has a bounded cost, peers and their clients share the time fairly, and the commit path waits for none of them.
package query

import (
	"reflect"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/fragment"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// maxRepeatedFetches keeps a batch that takes long to read from filling the queue.
const maxRepeatedFetches = 3

// archiveExecutorCount is the number of pages that may wait for a store at once.
const archiveExecutorCount = 8

const shardBits = 16

// fetchClient is the client of a peer's fetches. No query of an archived batch has it, because no shard has that index.
const fetchClient ledgerrpc.ClientID = 1<<shardBits - 1

// Config holds what a Server reads.
type Config struct {
	History *history.Store
	// State is used only in StateQueue.
	State      *state.State
	StateQueue node.Queue
	// ProveBalances answers a ledgerrpc.QueryBalanceProof. It may block.
	ProveBalances func(*ledgerrpc.Query) ledgerrpc.Reply
	// Key signs outcome lists for Network.
	Key     *signature.PrivateKey
	Network *protocol.Network
	// OnReadError receives the errors of History.
	OnReadError func(error)
}

// Server serves the reads of one set of shards. Call its methods on the event loop.
type Server struct {
	environment *fragment.Fragmenter
	config      Config
	// Each kind of read has its own executor, so a lookup never waits for the disk.
	stateReads, archivedReads, snapshotReads, fetches *fairQueue
	// settlementReads has the queries with IsSettlement. Among all clients of historyReads, a stream would get less time than it needs to catch up.
	historyReads, settlementReads historyQueues
	// These keep the repetitions of a slow request from adding to the load. queuedQueries holds the time at which each query expires.
	queuedQueries map[requestKey]time.Duration
	queuedFetches map[requestKey]int
}

// historyQueues separates the reads of at most ledgerrpc.RecentHistoryBatches from longer scans.
type historyQueues struct{ short, long *fairQueue }

func newHistoryQueues(environment node.Environment) historyQueues {
	return historyQueues{newFairQueue(environment.NewQueue()), newFairQueue(environment.NewQueue())}
}

func (q historyQueues) selectQueue(query *ledgerrpc.Query) *fairQueue {
	if query.BatchCount() <= ledgerrpc.RecentHistoryBatches && query.Kind != ledgerrpc.QueryOutcomeList {
		return q.short
	}
	return q.long
}

// requestKey holds the ID of a query or the batch of a fetch.
type requestKey struct {
	peer node.ID
	id   uint64
}

// NewServer returns an idle Server.
func NewServer(environment *fragment.Fragmenter, config Config) *Server {
	archiveExecutors := make([]node.Queue, archiveExecutorCount)
	for i := range archiveExecutors {
		archiveExecutors[i] = environment.NewQueue()
	}
	return &Server{
		environment: environment, config: config, stateReads: newFairQueue(config.StateQueue),
		historyReads: newHistoryQueues(environment), settlementReads: newHistoryQueues(environment), fetches: newFairQueue(environment.NewQueue()),
		archivedReads: newFairQueue(archiveExecutors...), snapshotReads: newFairQueue(environment.NewQueue()),
		queuedQueries: map[requestKey]time.Duration{}, queuedFetches: map[requestKey]int{},
	}
}

// HandleQuery answers a query whose shards are hosted and whose batch is durable.
func (s *Server) HandleQuery(from node.ID, query *ledgerrpc.Query) {
	query.FirstBatch = max(query.FirstBatch, 1)
	key, queue, client := requestKey{from, query.ID}, s.selectQueue(query), query.Client
	_, isQueued := s.queuedQueries[key]
	if !isQueued && query.IsHedge && queue.queuedCount > 0 {
		s.environment.Metrics().AddCounter("ledger_dropped_hedges", 1)
		return
	}
	s.queuedQueries[key] = s.environment.Now() + query.StartTimeout
	if isQueued {
		return
	}
	var message node.Message
	var readErr error
	if queue == s.archivedReads {
		// A client has one read running at a time, but the parts of its page should wait for the store together.
		client = client<<shardBits | ledgerrpc.ClientID(query.Shard)
	}
	queue.add(from, client, read{
		requestBytes: countListBytes(query.Traders) + countListBytes(query.Accounts) + countListBytes(query.Instruments) + countListBytes(query.ExtraShards),
		work: func() time.Duration {
			reply, err := s.answerQuery(query)
			reply.ID = query.ID
			message, readErr = reply.Message(), err
			return reply.Cost
		},
		done: func() {
			if delete(s.queuedQueries, key); readErr != nil {
				s.config.OnReadError(readErr)
			}
			s.environment.Send(from, message)
		},
		refuse: func() {
			delete(s.queuedQueries, key)
			s.environment.Metrics().AddCounter("ledger_refused_queries", 1)
			Refuse(s.environment, from, query)
		},
		dropIfExpired: func() bool {
			if query.StartTimeout == 0 || s.environment.Now() < s.queuedQueries[key] {
				return false
			}
			delete(s.queuedQueries, key)
			s.environment.Metrics().AddCounter("ledger_expired_queries", 1)
			return true
		},
	})
}

func countListBytes[T any](list []T) int { return cap(list) * int(reflect.TypeFor[T]().Size()) }

// Refuse tells a gateway to ask another replica.
func Refuse(environment node.Environment, gateway node.ID, query *ledgerrpc.Query) {
	environment.Send(gateway, (&ledgerrpc.Reply{ID: query.ID, Status: ledgerrpc.StatusUnavailable}).Message())
}

func (s *Server) selectQueue(query *ledgerrpc.Query) *fairQueue {
	switch {
	case query.Kind == ledgerrpc.QueryBalanceProof:
		return s.snapshotReads
	case !query.Kind.IsHistory():
		return s.stateReads
	case s.config.History.IsPruned(query.GetScanBatch(0)):
		return s.archivedReads
	case query.IsSettlement:
		return s.settlementReads.selectQueue(query)
	default:
		return s.historyReads.selectQueue(query)
	}
}

// answerQuery returns a reply to send, also with an error.
func (s *Server) answerQuery(query *ledgerrpc.Query) (ledgerrpc.Reply, error) {
	if query.Kind == ledgerrpc.QueryBalanceProof {
		return s.config.ProveBalances(query), nil
	}
	if query.Kind == ledgerrpc.QueryOutcomeList {
		return s.listOutcomes(query)
	}
	if query.Kind.IsHistory() {
		return s.config.History.ScanHistory(query)
	}
	return s.config.State.AnswerQuery(query), nil
}

// HandleFetch sends a matcher or a sibling a stored certificate and slices.
func (s *Server) HandleFetch(from node.ID, fetch ledgerrpc.Fetch) {
	if len(fetch.Shards) == 0 {
		fetch.Batch = max(fetch.Batch, s.config.History.LastBatch())
	}
	s.serveBatch(from, fetch.Batch, fetch.Shards, countListBytes(fetch.Shards), func(entry *ledgerrpc.Entry) (node.Message, error) {
		return entry.Message(), nil
	})
}

// HandleExcerptRequest sends a gateway its excerpt of subscription.Batch.
func (s *Server) HandleExcerptRequest(from node.ID, subscription *ledgerrpc.Subscription) {
	requestBytes := countListBytes(subscription.Shards) + len(subscription.Filter.Traders) + len(subscription.Filter.Instruments)
	s.serveBatch(from, subscription.Batch, subscription.Shards, requestBytes, func(entry *ledgerrpc.Entry) (node.Message, error) {
		excerpt, err := ledgerrpc.NewExcerpt(entry, nil)
		if err != nil {
			return node.Message{}, err
		}
		return ledgerrpc.NewSelector(excerpt).Select(subscription).Message(), nil
	})
}

// serveBatch sends peer what encode makes of a stored batch, applied or not. The peer repeats a request that is dropped.
func (s *Server) serveBatch(peer node.ID, batch uint64, shards []int, requestBytes int, encode func(*ledgerrpc.Entry) (node.Message, error)) {
	key := requestKey{peer, batch}
	if batch == 0 || batch > s.config.History.LastBatch() || s.queuedFetches[key] == maxRepeatedFetches || s.environment.IsSendingTo(peer) {
		return
	}
	s.queuedFetches[key]++
	releaseKey := func() {
		if s.queuedFetches[key]--; s.queuedFetches[key] == 0 {
			delete(s.queuedFetches, key)
		}
	}
	var message node.Message
	var err error
	queue := s.fetches
	if s.config.History.IsPruned(batch) {
		queue = s.archivedReads
	}
	queue.add(peer, fetchClient, read{
		requestBytes: requestBytes,
		work: func() time.Duration {
			var entry *ledgerrpc.Entry
			if entry, err = s.config.History.ReadShards(batch, shards); err == nil {
				message, err = encode(entry)
			}
			return time.Millisecond // Each fetch reads one record, so the peers alternate.
		},
		done: func() {
			if releaseKey(); err != nil {
				s.config.OnReadError(err)
				return
			}
			s.environment.Send(peer, message)
		},
		refuse: releaseKey,
	})
}
