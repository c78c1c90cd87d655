package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func TestReplayingNodeAnnouncesNoBatchBeforeTheEndOfItsLog(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(longHistoryBatches, promptTimeout)
	h.stopMatchers()
	disk, announcementCount := h.disks[0].Crash(nil), 0
	removeSnapshots(t, disk)
	// A damaged record holds the replay back until a sibling has repaired it.
	file, err := disk.Root().Open("000000000001.log")
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damaged"), 10_000)
	require.NoError(t, err)
	h.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From == node.Ledger(0) && packet.Kind == ledgerrpc.KindProgress {
			progress, err := ledgerrpc.DecodeProgress(packet.Payload)
			require.NoError(t, err)
			require.EqualValues(t, len(h.Entries), progress.DurableBatch)
			announcementCount++
		}
		return true
	}
	h.startLedger(0, disk)
	h.waitUntilCurrent(0)
	h.RunFor(promptTimeout)
	require.Positive(t, announcementCount)
}
