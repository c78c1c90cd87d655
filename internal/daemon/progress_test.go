package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
)

func TestUnreadableProgressIsNotOverwritten(t *testing.T) {
	disk := memoryfs.New()
	d := &daemon{fileSystem: disk.Root(), identity: &identity{network: &protocol.Network{}}}
	for _, name := range []string{progressFileName, retirementFileName} {
		require.NoError(t, d.writeProgress(name, 90))
		disk.UnreadablePrefix = name
		require.NoError(t, d.checkAmendments())
		require.NoError(t, d.writeProgress(name, 5))
		disk.UnreadablePrefix = ""
	}
	require.NoError(t, d.checkAmendments())
	require.EqualValues(t, 90, d.highestBatch.Load())
	require.EqualValues(t, 90, d.retirementBatch.Load())
}
