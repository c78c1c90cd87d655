package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// surveyRestoredReplicas restores two of three replicas, and starts a matcher's survey while the third is down.
// It reports whether the survey completes without the last batches.
func surveyRestoredReplicas(t *testing.T, isCopyDetected bool) bool {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.settleBatches(3, recoveryTimeout)
	backups := []*memoryfs.Disk{h.disks[0].Clone(), h.disks[1].Clone()}
	h.settleBatches(3, recoveryTimeout)
	h.waitUntilCurrent(2)
	h.stopMatchers()
	h.StopNode(node.Gateway(0))
	h.stopLedgers(0, 1, 2)
	for index, backup := range backups {
		if isCopyDetected {
			require.NoError(t, witnessfile.RecordUnconfirmed(backup.Root()))
		}
		h.startLedger(index, backup)
	}
	survey := h.startSurvey()
	isCompleteEarly := h.RunUntil(recoveryTimeout, survey.IsComplete)
	h.startLedger(2, h.disks[2])
	h.RunFor(recoveryTimeout)
	require.EqualValues(t, 6, survey.CertifiedBatch())
	return isCompleteEarly
}

func TestReplicasThatWereRestoredByAFileCopyAreNoWitnesses(t *testing.T) {
	require.False(t, surveyRestoredReplicas(t, true))
}

func TestReplicasThatWereRestoredFromDiskImagesAreNoWitnesses(t *testing.T) {
	isCompleteEarly := surveyRestoredReplicas(t, false)
	knownissue.ExpectFailure(t, 3018, func(t testing.TB) { require.False(t, isCompleteEarly) })
}
