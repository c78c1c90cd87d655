package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadablePageIsRepaired(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(longHistoryBatches, promptTimeout)
	h.stopMatchers()
	intactDisk, expectedState := h.disks[0].Clone(), h.encodeState(0)
	for seed := range uint64(6) {
		disk := intactDisk.Clone()
		disk.MakePageUnreadable(rand.New(rand.NewPCG(seed, 0)))
		h.startLedger(0, disk)
		h.RunFor(recoveryTimeout)
		h.waitUntilCurrent(0)
		h.requireHistory(0)
		h.requireScan(disk)
		require.Equal(t, expectedState, h.encodeState(0), "seed %d", seed)
	}
}
