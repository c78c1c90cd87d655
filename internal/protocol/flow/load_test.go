package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol/internode"
)

// testEstimator has two shards, whose replicas are the ledger nodes 0 to 2 and 3 to 5.
type testEstimator struct {
	*Estimator
	batch uint64
}

// runBatches returns the Load of the only gateway after batches that slowLedgers apply at a quarter of the matcher's speed.
func (e *testEstimator) runBatches(slowLedgers ...int) (load Load) {
	const batchCount, units = 30, 10_000
	shardReplicas := [][]internode.ID{modelReplicas, {internode.Ledger(3), internode.Ledger(4), internode.Ledger(5)}}
	for range batchCount {
		e.batch++
		e.RecordCut(0, e.batch)
		e.RecordUnits(e.batch, []int{units})
		load = e.FinishBatch(testInterval/4, Work{Batch: e.batch, BusyTime: testInterval / 4, Elapsed: testInterval}, shardReplicas)[0]
		for _, index := range slowLedgers {
			e.RecordLedgerWork(internode.Ledger(index), Work{e.batch, testInterval, testInterval, time.Second})
		}
	}
	return load
}

func TestOnlyASlowMajorityOfAShardLowersTheLoad(t *testing.T) {
	const matcherCapacity, tolerance = 200_000, 0.01
	e := &testEstimator{Estimator: NewEstimator(0)}
	requireLoad := func(expected, actual Load) {
		t.Helper()
		require.InEpsilon(t, expected.Rate, actual.Rate, tolerance)
		require.Equal(t, expected.WorkDelay, actual.WorkDelay)
	}
	matcherLoad, ledgerLoad := Load{matcherCapacity, testInterval / 4}, Load{matcherCapacity / 4, time.Second}
	requireLoad(matcherLoad, e.runBatches(0, 3))
	requireLoad(ledgerLoad, e.runBatches(0, 3, 4))
	requireLoad(ledgerLoad, e.runBatches()) // A batch can take long, so a silence changes nothing.
	e.ForgetLedger(internode.Ledger(4))
	requireLoad(matcherLoad, e.runBatches())
	requireLoad(ledgerLoad, e.runBatches(1))
	e.RecordLedgerWork(internode.Ledger(1), Work{})
	requireLoad(matcherLoad, e.runBatches())
	require.Len(t, e.batches, retainedBatchCount)
}

func TestLedgerReportsOnlyWhileItIsBusy(t *testing.T) {
	var filter WorkFilter
	collectReports := func(work Work) (reports []Work) {
		for range 20 {
			if report, isDue := filter.SelectReport(work); isDue {
				reports = append(reports, report)
			}
		}
		return reports
	}
	idle, busy := Work{Batch: 1, BusyTime: testInterval / 10, Elapsed: testInterval}, Work{Batch: 2, BusyTime: testInterval, Elapsed: testInterval}
	require.Empty(t, collectReports(idle))
	require.Len(t, collectReports(busy), 20)
	require.Empty(t, collectReports(Work{Batch: 3, BusyTime: time.Millisecond, Elapsed: time.Millisecond}))
	require.Equal(t, []Work{idle, idle, idle, idle, idle, {}}, collectReports(idle))
}

func TestWorkKeepsItsBytes(t *testing.T) {
	work := Work{0x0102, 3 * time.Microsecond, 4 * time.Microsecond, 0x0506 * time.Microsecond}
	encoded := []byte{0, 0, 0, 0, 0, 0, 1, 2, 0, 0, 0, 3, 0, 0, 0, 4, 0, 0, 5, 6}
	require.Equal(t, encoded, work.Encode())
	decoded, err := DecodeWork(encoded)
	require.NoError(t, err)
	require.Equal(t, work, decoded)
	_, err = DecodeWork(encoded[1:])
	require.Error(t, err)
}
