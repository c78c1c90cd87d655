package simulation

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// repeatInterval selects the seeds that run twice, to detect nondeterminism on rare paths.
const repeatInterval = 50

// These seeds once failed. Their genesis, faulty nodes and first faults stay the same when the
// code changes, but their timing does not.
var (
	traderRegressionSeeds  = []uint64{10321853, 1006692, 1017290, 1018746, 1035649, 1037637, 1063746, 1072125, 40251113}
	regressionSeeds        = []uint64{2183, 30000007, 30000510, 30000581, 52016579, 52043915}
	rules1RegressionSeeds  = []uint64{6280087}
	archiveRegressionSeeds = []uint64{21001777, 302, 41240192, 41250155, 52046036}
	voterRegressionSeeds   = []uint64{1159, 1257, 1318, 10430, 10964, 26, 30243, 30267, 30447, 1000132, 3000498, 3001044, 5000347}
	ioRegressionSeeds      = []uint64{18, 81}
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount = flag.Int("seeds", 8, "number of seeds of TestSeeds")
	trace     = flag.Bool("log", false, "print the faults, the decisions and the nodes' logs")
)

func getTraceWriter() io.Writer {
	if *trace {
		return os.Stdout
	}
	return nil
}

func TestSeeds(t *testing.T) { runSeeds(t, Run) }

func TestSeedsWithArchive(t *testing.T) { runSeeds(t, RunWithArchive) }

func TestSeedsWithVoterChanges(t *testing.T) { runSeeds(t, RunWithVoterChanges) }

func TestSeedsWithPowerLoss(t *testing.T) { runSeeds(t, RunWithPowerLoss) }

func runSeeds(t *testing.T, runSeed func(uint64, io.Writer) Result) {
	var mutex sync.Mutex
	totals := map[string]uint64{}
	parallel.Run(*seedCount, runtime.GOMAXPROCS(0), func(index int) {
		seed := *firstSeed + uint64(index)
		result := runSeed(seed, getTraceWriter())
		if seed%repeatInterval == 0 && runSeed(seed, nil).TraceChecksum != result.TraceChecksum {
			t.Errorf("seed %d: a second run sent different messages", seed)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
		for name, count := range result.Counters {
			totals[name] += count
		}
		if totals["seeds"]++; totals["seeds"]%5000 == 0 {
			fmt.Fprintf(os.Stderr, "finished %d of %d seeds\n", totals["seeds"], *seedCount)
		}
	})
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(t.Output(), "%-32s %d\n", name, totals[name])
	}
}

func TestRegressionSeeds(t *testing.T) {
	runEach := func(seeds []uint64, runSeed func(seed uint64) Result) {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				result := runSeed(seed)
				require.NoError(t, result.Err)
				require.Zero(t, result.Counters["abandoned_snapshots"])
			})
		}
	}
	rules1Variant := variant{protocol.Rules1, protocol.RevealTrader, true}
	runEach(traderRegressionSeeds, func(seed uint64) Result { return runScenario(seed, getTraceWriter(), traderVariant.runRandomFaults) })
	runEach(rules1RegressionSeeds, func(seed uint64) Result { return runScenario(seed, getTraceWriter(), rules1Variant.runRandomFaults) })
	runEach(regressionSeeds, func(seed uint64) Result { return Run(seed, getTraceWriter()) })
	runEach(voterRegressionSeeds, func(seed uint64) Result { return RunWithVoterChanges(seed, getTraceWriter()) })
	runEach(archiveRegressionSeeds, func(seed uint64) Result { return RunWithArchive(seed, getTraceWriter()) })
}

func TestSeedReproducesItsRun(t *testing.T) {
	t.Parallel()
	first := Run(*firstSeed, nil)
	require.Equal(t, first, Run(*firstSeed, io.Discard))
	require.NotEqual(t, first.TraceChecksum, Run(*firstSeed+1, nil).TraceChecksum)
}
