package audit

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// An export starts from an earlier snapshot or the genesis if no store has the snapshot of a recovery.
func TestExportsNeedNoSnapshotOfARecovery(t *testing.T) {
	t.Parallel()
	const restoredBatch, exportedBatch = 20, 30
	c := startArchivingCluster(t, 0)
	c.runUntilBatch(70)
	restored, err := c.archive.newResultReader().ReadHeader(restoredBatch)
	require.NoError(t, err)
	// The recovery skips no batch, so that the archived results continue it.
	recovery := protocol.Recovery{LastBatch: restoredBatch, ResultDigest: restored.Digest(c.Network), TimeMS: restored.TimeMS}
	c.archive.Network = c.Network.Clone()
	protocoltest.Amend(c.archive.Network, restoredBatch+1, recovery.Change())

	exports := map[Table]func(*strings.Builder) error{
		Holders: func(output *strings.Builder) error {
			_, err := c.archive.ExportHolders(t.Context(), "USD", exportedBatch, output)
			return err
		},
		Transfers: func(output *strings.Builder) error {
			return c.archive.Export(t.Context(), Transfers, Range{FirstBatch: exportedBatch, LastBatch: exportedBatch}, output)
		},
	}
	expected := map[Table]string{}
	for table, export := range exports {
		var output strings.Builder
		require.NoError(t, export(&output))
		expected[table] = output.String()
	}
	c.store.Remove("snapshots/000000000020")
	for table, export := range exports {
		var output strings.Builder
		err := export(&output)
		knownissue.ExpectFailure(t, 3544, func(t testing.TB) {
			require.NoError(t, err, table)
			require.Equal(t, expected[table], output.String(), table)
		})
	}
}
