// Package wspool runs many WebSocket connections, of a server or of clients, on a few goroutines.
//
// A connection that has input or output waits in the run queue of its Pool. A worker takes it for
// one turn, in which it reads, decrypts and delivers a bounded amount of input and writes a bounded
// amount of output. No step of a turn waits for the network, and a connection has at most one
// worker at a time. Buffers belong to the workers, so on Linux an idle connection has no goroutine
// or timer, and no buffer but that of crypto/tls. Other systems use two goroutines per socket.
//
// The layers of a connection are, from the top: Connection (queue and life cycle), decoder and
// encoder (WebSocket frames), crypto/tls if the listener has it, stream, and socket.
package wspool

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/platform/parallel"
)

const (
	// turnsPerWorker is the queue length that justifies one more worker: waking a thread costs
	// about as much as two turns. It is also the number of turns between calls of AfterTurns.
	turnsPerWorker = 32
	// minWorkerLimit keeps other connections moving beside one slow Receiver on a small machine.
	minWorkerLimit = 2
	// minPollDelay is the least time for which a busy poller lets events collect.
	minPollDelay = time.Millisecond
)

// Config applies to every connection of a Pool.
type Config struct {
	// MaxMessageBytes bounds a received message.
	MaxMessageBytes int
	// MessageTimeout, unless it is 0, bounds the time to read or write a message once it has begun.
	MessageTimeout time.Duration
	// WritesPerSecond, unless it is 0, limits the writes that Send starts, so that a message to each of
	// thousands of connections does not overflow a packet queue.
	WritesPerSecond int
	// GetMaxPollDelay, if not nil, returns how long a busy pool may now leave input unread. The default is 1 ms.
	GetMaxPollDelay func() time.Duration
	// BeforeTurn, if not nil, precedes each turn. While it blocks, no socket is read, written or closed.
	BeforeTurn func()
	// AfterTurns, if not nil, follows each group of turns, so that receivers can pass on their
	// messages in batches. Workers call it concurrently.
	AfterTurns func()
}

// Pool is a set of connections. It is safe for concurrent use. Without connections it holds no
// goroutine or file descriptor, so it needs no closing.
type Pool struct {
	config                       Config
	connectionCount, queuedBytes atomic.Int64
	poller                       poller
	pacer                        *pacer
	// bulkTransfers has an element if a transfer needs the next poll soon.
	bulkTransfers chan struct{}

	// mutex guards the remaining fields.
	mutex       sync.Mutex
	queue       runQueue
	workerCount int
	// dispatchDelay, unless it is 0, is the time within which the poller is certain to call dispatchQueue.
	dispatchDelay time.Duration
	// batchCount counts the calls of RunBatch in progress.
	batchCount int
}

// New returns an empty Pool.
func New(config Config) *Pool {
	pool := &Pool{config: config, bulkTransfers: make(chan struct{}, 1)}
	if config.WritesPerSecond > 0 {
		pool.pacer = newPacer(config.WritesPerSecond)
	}
	return pool
}

// ConnectionCount returns the number of connections whose sockets are open.
func (p *Pool) ConnectionCount() int64 { return p.connectionCount.Load() }

// QueuedBytes returns the length of all connections' unwritten messages.
func (p *Pool) QueuedBytes() int64 { return p.queuedBytes.Load() }

// GetQueueDelay returns how long the next connection has waited for its turn.
func (p *Pool) GetQueueDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queue.small.first == nil {
		return 0
	}
	return time.Since(p.queue.small.first.queuedAt)
}

// scheduleTurn queues connection, whose eventScheduled the caller has just set.
func (p *Pool) scheduleTurn(connection *Connection) {
	p.mutex.Lock()
	p.queue.pushConnection(connection)
	isUrgent := p.dispatchDelay == 0 || p.dispatchDelay > minPollDelay && p.workerCount == 0
	p.unlockAndStartWorker(isUrgent && p.batchCount == 0 || p.queue.length%turnsPerWorker == 0)
}

// RunBatch calls send, which must not block, and then writes the messages that it has queued on the calling
// goroutine. Each Send would otherwise wake a thread.
func (p *Pool) RunBatch(send func()) {
	p.mutex.Lock()
	p.batchCount++
	p.mutex.Unlock()
	send()
	p.mutex.Lock()
	p.batchCount--
	isWorker := p.tryAddWorker(p.queue.length > 0)
	p.mutex.Unlock()
	if isWorker {
		p.runWorker()
	}
}

// deferDispatch lets the queue grow to turnsPerWorker without a worker, until dispatchQueue.
func (p *Pool) deferDispatch() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dispatchDelay = minPollDelay
}

// dispatchQueue starts a worker if the queue is not empty. A nextDelay other than 0 promises another call within it.
func (p *Pool) dispatchQueue(nextDelay time.Duration) {
	p.mutex.Lock()
	p.dispatchDelay = nextDelay
	p.unlockAndStartWorker(p.queue.length > 0)
}

// shortenPollDelay limits the current or next delay of the poller to minPollDelay.
func (p *Pool) shortenPollDelay() {
	select {
	case p.bulkTransfers <- struct{}{}:
	default:
	}
}

// getWorkerLimit leaves one thread for the rest of the process, since Go preempts a worker only after 10 ms.
var getWorkerLimit = sync.OnceValue(func() int { return max(runtime.GOMAXPROCS(0)-1, minWorkerLimit) })

// unlockAndStartWorker releases the mutex first, because starting a goroutine may wake a thread.
func (p *Pool) unlockAndStartWorker(isNeeded bool) {
	isAdded := p.tryAddWorker(isNeeded)
	p.mutex.Unlock()
	if isAdded {
		go p.runWorker()
	}
}

// tryAddWorker needs the mutex. After true, the caller must call runWorker.
func (p *Pool) tryAddWorker(isNeeded bool) bool {
	if !isNeeded || p.workerCount >= getWorkerLimit() {
		return false
	}
	p.workerCount++
	return true
}

// takeConnection queues unfinished, unless it is nil, and removes the next connection of the
// queue. If it returns nil, the calling worker must exit.
func (p *Pool) takeConnection(unfinished *Connection) *Connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if unfinished != nil {
		p.queue.pushConnection(unfinished)
	}
	taken := p.queue.popConnection()
	if taken == nil {
		p.workerCount--
	}
	return taken
}

func (p *Pool) runWorker() {
	parallel.GrowStack()
	buffers := workerBufferPool.Get().(*workerBuffers)
	defer workerBufferPool.Put(buffers)
	var unfinished *Connection
	for turnCount := 1; ; turnCount++ {
		current := p.takeConnection(unfinished)
		if current == nil {
			callHook(p.config.AfterTurns)
			return
		}
		callHook(p.config.BeforeTurn)
		if unfinished = nil; current.runTurn(buffers) {
			unfinished = current
		}
		// An unfinished connection may have had a long turn, so it also ends the group.
		if unfinished != nil || turnCount%turnsPerWorker == 0 {
			callHook(p.config.AfterTurns)
		}
	}
}

func callHook(hook func()) {
	if hook != nil {
		hook()
	}
}

// workerBuffers is the memory that a connection borrows for one turn.
type workerBuffers struct {
	plaintext  [maxSegmentBytes + segmentOverheadBytes]byte
	ciphertext [maxSegmentBytes + segmentOverheadBytes]byte
	headers    headerCodec
}

var workerBufferPool = sync.Pool{New: func() any { return new(workerBuffers) }}
