package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestAdoptStoredReadsARetainedFile(t *testing.T) {
	for currentCount := range 4 {
		disk, network := memoryfs.New(), protocoltest.NewNetwork(protocoltest.NewGenesis())
		adopting := network.Clone()
		appendAmendments(network, 3)
		require.NoError(t, WriteStored(disk.Root(), network.LiveAmendments()[:2]))
		directory, err := disk.Root().OpenSub(directoryName)
		require.NoError(t, err)
		require.NoError(t, directory.Rename(fileName, fileName+".unreadable-1"))
		if currentCount > 0 {
			require.NoError(t, WriteStored(disk.Root(), network.LiveAmendments()[:currentCount]))
		}
		require.NoError(t, AdoptStored(adopting, disk.Root()))
		require.Len(t, adopting.LiveAmendments(), max(2, currentCount))
	}
}
