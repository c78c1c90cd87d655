package pipeline_test

import (
"net"
"encoding/binary"
"strconv"
"sync/atomic"
"golang.org/x/sys/unix"
"os"
"runtime/pprof"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/exchange"
	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/pipeline"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/eventloop"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var (
	benchmarkRate   = flag.Float64("rate", 1_000_000, "the operations per second that BenchmarkMatcher records, which sets the size of a batch")
	benchmarkPreset = flag.String("preset", "", "the timing preset of the network that BenchmarkMatcher records")
	chunksPerBatch  = flag.Int("chunks", 56, "the approximate number of chunks in each batch that BenchmarkMatcher records")
	batchesInFlight = flag.Uint64("batches-in-flight", 4, "the batches that BenchmarkMatcher processes at once; 1 gives the latency of each stage")
	isPaced         = flag.Bool("paced", false, "makes BenchmarkMatcher receive each batch's chunks evenly during its interval, and report the latency of its result")
	warmUpBatches   = flag.Uint64("warm-up-batches", 10, "the batches that BenchmarkMatcher runs before it measures")
	measuredBatches = flag.Uint64("batches", 25, "the batches that BenchmarkMatcher measures")
)

// orderingDelay is the time from a paced batch's last chunk to its finalization.
const orderingDelay = 10 * time.Millisecond

// configureProcess does what a matcher on a host of its own does.
var configureProcess = sync.OnceFunc(func() {
	const heapBytes = 3 << 30
	memory.EnableHugePages()
	memory.ReserveHeap(heapBytes)
})

// BenchmarkMatcher runs one matcher from recorded chunks to its signed results, as fast as it can or paced, without a disk or
// a network. As in a healthy network, it verifies the envelopes of three chunks in seven. The workload is "peak".
// Give -cpu one value: the testing package runs the first of several on the last one's processors.
func BenchmarkMatcher(b *testing.B) {
	configureProcess()
	recorded := getRecording(b)
	if *isPaced {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
		parallel.AddSpareThreads()
	}
	defer startProbe(b)()
	var total measurement
	for b.Loop() {
		newBenchmarkMatcher(b, recorded, &total).clearBatches()
	}
	b.ReportMetric(0, "ns/op"); b.ReportMetric(allocMB, fmt.Sprintf("MB/batch[%x]", digest))
	b.ReportMetric(float64(total.operationCount)/total.elapsed.Seconds(), "operations/s")
	b.ReportMetric(float64(total.cpuTime)/float64(total.operationCount), "cpu-ns/operation")
	b.ReportMetric(float64(total.chunkBytes)/float64(total.operationCount), "chunk-bytes/operation")
	for stage, duration := range total.stageTimes {
		b.ReportMetric(duration.Seconds()*1000/float64(b.N)/float64(*measuredBatches), stage+"-ms")
	}
	if *isPaced {
		slices.Sort(total.latencies)
		for _, percent := range []int{50, 90, 99} {
			b.ReportMetric(total.latencies[len(total.latencies)*percent/100].Seconds()*1000, fmt.Sprintf("result-p%d-ms", percent))
		}
	}
}

func TestBenchmarkMatcherRuns(t *testing.T) {
	t.Parallel()
	var total measurement
	newBenchmarkMatcher(t, recordWorkload(t, workload.New("small", workload.Phase{DurationSeconds: 10, Rate: 200})), &total).clearBatches()
	require.Positive(t, total.operationCount)
}

// measurement sums the batches after the warm-up.
type measurement struct {
	operationCount, chunkBytes int
	elapsed, cpuTime           time.Duration
	stageTimes                 map[string]time.Duration
	// latencies has the time from each paced batch's finalization to its result.
	latencies []time.Duration
}

// benchmarkMatcher is matcher 0. It stands in for the pipeline's chunk source, key log, metrics and peers.
type benchmarkMatcher struct {
	*eventloop.Loop
	b        testing.TB
	recorded *recording
	total    *measurement
	stage    *escrow.Stage
	pipeline *pipeline.Pipeline
	stop     func()

	handles                       map[protocol.Hash]*chunks.Handle
	receivedBatch, finalizedBatch uint64
	// uncheckedCounts and sentShareBytes are indexed by batch.
	uncheckedCounts, sentShareBytes        map[uint64]int
	startedAt, measuredFrom, cpuTimeBefore time.Duration
}

func newBenchmarkMatcher(b testing.TB, recorded *recording, total *measurement) *benchmarkMatcher {
	m := &benchmarkMatcher{
		b: b, recorded: recorded, total: total,
		handles: map[protocol.Hash]*chunks.Handle{}, uncheckedCounts: map[uint64]int{}, sentShareBytes: map[uint64]int{},
	}
	m.Loop = eventloop.New(eventloop.Config{Send: m.answerShares, Logger: slog.New(slog.DiscardHandler), Metrics: m, PeerLimits: node.NoPeerLimits{}})
	network, keyring := recorded.network, escrowtest.NewKeyring(recorded.network, recordedEpoch, 0)
	group := peers.NewGroup(m, 0, len(network.Matchers))
	for matcher := 1; matcher < len(network.Matchers); matcher++ {
		group.SetConnected(matcher, true)
	}
	m.stage = escrow.NewStage(m, escrow.Config{
		Network: network, Peers: group, KeyLog: m, GetKeyring: func(uint32) *crypto.Keyring { return keyring },
	})
	key := protocoltest.DeriveKey("matcher", 0)
	m.pipeline = pipeline.New(m, pipeline.Config{
		Network: network, Chunks: m, Opening: m.stage, Checkpoints: m, OnCaptured: func(*snapshot.Capture) {},
		OnAdmitted: func(cut *verdict.Cut) { network.SignAsMatcher(key, 0, cut.Header.Batch, cut.Header.Digest(network)) },
		OnCleared: func(result *exchange.Result) {
			network.SignAsMatcher(key, 0, result.Header.Batch, result.Header.Digest(network))
			m.countResult(result)
		},
	}, snapshot.NewGenesisState(recorded.genesis, network, 1))
	return m
}

func (m *benchmarkMatcher) clearBatches() {
	runtime.GC()
	ctx, cancel := context.WithCancel(m.b.Context())
	defer cancel()
	m.stop = cancel
	m.startedAt = m.Now()
	if *isPaced {
		m.Post(func() { m.scheduleChunk(1, 0) })
	}
	m.Post(m.advance)
	require.NoError(m.b, m.ServeEvents(ctx))
}

// getCutTime returns when the last chunk of a paced batch arrives.
func (m *benchmarkMatcher) getCutTime(batch uint64) time.Duration {
	return m.startedAt + time.Duration(batch)*m.recorded.network.Parameters.BatchInterval()
}

// scheduleChunk paces the chunk of batch at index, and all later ones.
func (m *benchmarkMatcher) scheduleChunk(batch uint64, index int) {
	if batch > uint64(len(m.recorded.batches)) {
		return
	}
	chunkCount := len(m.recorded.batches[batch-1].chunks)
	if index == chunkCount {
		m.After(m.getCutTime(batch)+orderingDelay-m.Now(), m.thenAdvance(func() { m.receivedBatch = batch }))
		m.scheduleChunk(batch+1, 0)
		return
	}
	timeBeforeCut := m.recorded.network.Parameters.BatchInterval() * time.Duration(chunkCount-1-index) / time.Duration(chunkCount)
	m.After(m.getCutTime(batch)-timeBeforeCut-m.Now(), func() {
		m.receiveChunk(batch, index)
		m.scheduleChunk(batch, index+1)
	})
}

func (m *benchmarkMatcher) advance() {
	for !*isPaced && m.receivedBatch < min(m.pipeline.ClearedBatch()+*batchesInFlight, uint64(len(m.recorded.batches))) {
		m.receivedBatch++
		for index := range m.recorded.batches[m.receivedBatch-1].chunks {
			m.receiveChunk(m.receivedBatch, index)
		}
	}
	for m.finalizedBatch < m.receivedBatch && m.uncheckedCounts[m.finalizedBatch+1] == 0 {
		m.pipeline.AddBlock(m.recorded.batches[m.finalizedBatch].block)
		m.finalizedBatch++
	}
	clearedBatch := m.pipeline.ClearedBatch()
	m.pipeline.Advance(nil)
	if m.pipeline.ClearedBatch() > clearedBatch {
		m.Post(m.advance)
	}
}

func (m *benchmarkMatcher) receiveChunk(batch uint64, index int) {
	network, encoded := m.recorded.network, m.recorded.batches[batch-1].chunks[index]
	var checked *verdict.CheckedChunk
	m.uncheckedCounts[batch]++
	prepare := m.stage.NewChunkPreparer()
	m.Run(func() {
		chunk, err := protocol.DecodeChunk(network, encoded)
		if err != nil || chunk.Verify(network) != nil {
			panic("a recorded chunk is invalid")
		}
		checked = verdict.HashChunk(network, chunk)
		prepare(checked)
		if index%len(network.Matchers) <= network.MaxFaulty() {
			checked.VerifySignatures()
		} else {
			checked.AdoptSignatures(nil)
		}
	}, func() {
		m.handles[checked.Digest] = chunks.NewHandle(checked)
		m.uncheckedCounts[batch]--
	})
}

// answerShares replies to each part or digest of this matcher's vector with that of the receiver's.
func (m *benchmarkMatcher) answerShares(to node.ID, message node.Message) {
	part, err := escrow.DecodeVectorPart(message.Payload)
	if err != nil {
		return
	}
	recorded := &m.recorded.batches[part.Batch-1]
	if message.Kind == peers.KindShareDigest {
		part.Data = recorded.shareDigests[to.Index][:]
	} else {
		if part.Index == 0 {
			m.sentShareBytes[part.Batch] = len(part.Data)
		}
		part.Data = recorded.shares[to.Index][int(part.Index)*m.sentShareBytes[part.Batch]:][:len(part.Data)]
	}
	m.Run(func() { message.Payload = part.Encode() }, func() { require.NoError(m.b, m.stage.HandleVector(to.Index, message)) })
}

func (m *benchmarkMatcher) countResult(result *exchange.Result) {
	batch := result.Header.Batch
	require.Equal(m.b, m.recorded.batches[batch-1].operationCount, result.OperationCount, "batch %d", batch)
	if batch == *warmUpBatches {
		if p := os.Getenv("PROF"); p != "" { profN++; f, _ := os.Create(fmt.Sprint(p, ".", profN)); runtime.SetCPUProfileRate(1000); pprof.StartCPUProfile(f) }; runtime.ReadMemStats(&ms0); isProbing.Store(true); m.measuredFrom, m.cpuTimeBefore = m.Now(), readCPUTime()
	} else if batch > *warmUpBatches {
		m.total.latencies = append(m.total.latencies, m.Now()-m.getCutTime(batch)-orderingDelay)
		m.total.operationCount += result.OperationCount
		for _, chunk := range m.recorded.batches[batch-1].chunks {
			m.total.chunkBytes += len(chunk)
		}
	}
	if batch == *warmUpBatches+*measuredBatches {
		m.total.elapsed += m.Now() - m.measuredFrom
		m.total.cpuTime += readCPUTime() - m.cpuTimeBefore
		isProbing.Store(false); pprof.StopCPUProfile(); var ms runtime.MemStats; runtime.ReadMemStats(&ms); if bb, ok := m.b.(*testing.B); ok { _ = bb; allocMB = float64(ms.TotalAlloc-ms0.TotalAlloc)/1e6/float64(*measuredBatches); digest = result.Header.StateDigest[0:3] }; m.stop()
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Only invalid arguments fail.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (m *benchmarkMatcher) ObserveStage(stage string, duration time.Duration) {
	if m.total.stageTimes == nil {
		m.total.stageTimes = map[string]time.Duration{}
	}
	if m.measuredFrom != 0 && stage != "event_loop_wait" {
		m.total.stageTimes[stage] += duration
	}
}

func (m *benchmarkMatcher) AcquireChunks(references []sequencer.Reference) (handles []*chunks.Handle) {
	for _, reference := range references {
		handles = append(handles, m.handles[reference.Digest])
		delete(m.handles, reference.Digest)
	}
	return handles
}

func (m *benchmarkMatcher) Run(work, done func()) { m.Loop.Run(work, m.thenAdvance(done)) }

func (m *benchmarkMatcher) NewQueue() node.Queue { return advancingQueue{m.Loop.NewQueue(), m} }

func (m *benchmarkMatcher) thenAdvance(done func()) func() {
	if done == nil {
		return nil
	}
	return func() {
		done()
		m.advance()
	}
}

type advancingQueue struct {
	node.Queue
	matcher *benchmarkMatcher
}

func (q advancingQueue) Run(work, done func()) { q.Queue.Run(work, q.matcher.thenAdvance(done)) }

func (*benchmarkMatcher) FindHandles([]sequencer.Reference) []*chunks.Handle { return nil }
func (*benchmarkMatcher) Put(*store.BatchKeys)                               {}
func (*benchmarkMatcher) Read(_ uint64, done func(*store.BatchKeys))         { done(nil) }
func (*benchmarkMatcher) IsScheduled(uint64) bool                            { return false }
func (*benchmarkMatcher) DecideCapture(*exchange.Result, bool) bool          { return false }
func (*benchmarkMatcher) AddCounter(string, uint64)                          {}
func (*benchmarkMatcher) SetGauge(string, float64)                           {}

var isProbing atomic.Bool
// startProbe measures how long after its sending a datagram with a wall-clock time is read.
func startProbe(b *testing.B) func() {
	if us, _ := strconv.Atoi(os.Getenv("SLICE")); us > 0 {
		entries, _ := os.ReadDir("/proc/self/task")
		for _, entry := range entries {
			id, _ := strconv.Atoi(entry.Name())
			attributes, err := unix.SchedGetAttr(id, 0)
			require.NoError(b, err)
			attributes.Runtime = uint64(us) * 1000
			require.NoError(b, unix.SchedSetAttr(id, attributes, 0))
		}
	}
	if os.Getenv("PROBE") == "" { return func() {} }
	socket, err := net.ListenPacket("udp", "127.0.0.1:"+os.Getenv("PROBE"))
	require.NoError(b, err)
	var delays []int64
	done := make(chan bool)
	go func() {
		defer close(done)
		for buffer := make([]byte, 8); ; {
			if _, _, err := socket.ReadFrom(buffer); err != nil { return }
			if isProbing.Load() { delays = append(delays, time.Now().UnixNano()-int64(binary.BigEndian.Uint64(buffer))) }
		}
	}()
	return func() {
		socket.Close(); <-done; slices.Sort(delays)
		for _, percent := range []int{50, 90, 99} { b.ReportMetric(float64(delays[len(delays)*percent/100])/1000, fmt.Sprint("wake", percent)) }
	}
}

var profN int
var ms0 runtime.MemStats
var allocMB float64
var digest []byte
