package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/ledger/commit"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// BenchmarkProcessBatches does the work of 32 nodes of three shards each on one thread, so that each finds its state
// out of the caches, as on a shared host. It reports the milliseconds of all nodes per batch. Use -benchtime 1x.
func BenchmarkProcessBatches(b *testing.B) {
	for _, rate := range []int{250_000, 1_000_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			load, err := workload.Read("../../workloads/peak.json")
			require.NoError(b, err)
			load.Phases = []workload.Phase{{DurationSeconds: 16, Rate: float64(rate)}}
			run, entries := ledgertest.NewWorkloadRun(b, load), []*ledgerrpc.Entry(nil)
			for result := range run.ClearBatches() {
				entries = append(entries, ledgerrpc.NewEntry(result.Header, result.Slices, result.SliceTree))
			}
			for b.Loop() {
				times := processEntries(b, run.Genesis, entries)
				for stage, total := range times {
					b.ReportMetric(total.Seconds()*1000/float64(len(entries)-warmUpBatches), stage+"-ms")
				}
			}
		})
	}
}

const warmUpBatches = 20

// processEntries returns the time of each stage after the warm-up.
func processEntries(b *testing.B, genesis *protocol.Genesis, entries []*ledgerrpc.Entry) map[string]time.Duration {
	nodes, times := make([]*benchmarkNode, genesis.Parameters.ShardCount), map[string]time.Duration{}
	for index := range nodes {
		shards := []int{index, (index + 1) % len(nodes), (index + 2) % len(nodes)}
		nodes[index] = newBenchmarkNode(genesis, slices.Sorted(slices.Values(shards)), times)
	}
	for _, entry := range entries {
		if entry.Batch() == warmUpBatches+1 {
			clear(times)
		}
		for _, replica := range nodes {
			replica.processEntry(b, entry)
		}
	}
	return times
}

type benchmarkNode struct {
	state     *state.State
	validator *state.Validator
	index     history.IndexBuilder
	times     map[string]time.Duration
}

func newBenchmarkNode(genesis *protocol.Genesis, shards []int, times map[string]time.Duration) *benchmarkNode {
	initial := state.New(state.Config{Genesis: genesis, Shards: shards, HashSeed: 1})
	return &benchmarkNode{initial, initial.NewValidator(), history.NewIndexBuilder(), times}
}

func (n *benchmarkNode) processEntry(b *testing.B, entry *ledgerrpc.Entry) {
	entry = entry.SelectShards(n.state.Shards())
	startedAt := time.Now()
	finishStage := func(stage string, err error) {
		n.times[stage] += time.Since(startedAt)
		require.NoError(b, err)
		startedAt = time.Now()
	}
	_, indexInput, err := commit.ValidateEntry(n.validator, entry)
	finishStage("validate", err)
	n.index.AddEntry(indexInput, int(entry.Batch()%history.MaxIndexOffsets))
	finishStage("index", nil)
	finishStage("apply", n.state.Apply(entry))
}
