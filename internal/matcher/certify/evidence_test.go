package certify

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// An empty log would overwrite the stored entries with its first proof.
func TestEvidenceLogDoesNotOpenWithoutFileDescriptors(t *testing.T) {
	disk := memoryfs.New()
	files, err := store.OpenSnapshots(disk.Root())
	require.NoError(t, err)
	disk.OpenError = syscall.EMFILE
	_, err = OpenEvidenceLog(nil, fixtureNetwork, files, nil)
	require.ErrorIs(t, err, syscall.EMFILE)
}
