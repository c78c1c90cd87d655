package recover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestInstallationDoesNotGrowWithTheSkippedBatches(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(25)
	// The plans are built before either changes a ledger node's directory.
	var plans []signedPlan
	for _, outage := range []time.Duration{time.Minute, 20 * time.Minute} {
		request := c.newRequest(LostMatchers, node.Ledger(0), node.Ledger(1), node.Ledger(2))
		request.StoppedAt = request.StoppedAt.Add(outage)
		plans = append(plans, buildSignedPlan(t, request))
	}
	measureBytes := func(index int) (byteCount int64) {
		directory := c.Directories[node.Ledger(index)]
		require.NoError(t, c.installPlan(plans[index], node.Ledger(index), directory))
		names, err := directory.List()
		require.NoError(t, err)
		for _, name := range names {
			file, err := directory.Open(name)
			require.NoError(t, err)
			size, err := file.Size()
			require.NoError(t, err)
			byteCount += size
		}
		return byteCount
	}
	shortBytes, longBytes := measureBytes(0), measureBytes(1)
	knownissue.ExpectFailure(t, 132, func(t testing.TB) { require.Less(t, longBytes, 2*shortBytes) })
}

func TestPlanAdoptsNoAmendmentThatAStoreHasAdded(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(78)
	unsubmitted := protocoltest.SignLiveAmendment(c.Network, 1000, protocol.SetParameters("reveal_window_ms", "180"))
	isAttached := false
	c.editBlocks(c.stores[0], "inputs/000000000061", func(block *consensus.Block) {
		if !isAttached && len(block.Payload) > 0 {
			block.Payload, isAttached = sequencer.AttachAmendment(block.Payload, unsubmitted), true
		}
	})
	plan := buildSignedPlan(t, c.newRequest(LostEverything))
	knownissue.ExpectFailure(t, 110, func(t testing.TB) { require.Len(t, plan.Plan.Amendments, 1, "only the recovery") })
}

// A trader can seal an envelope that the agreed key leaves malformed, and that one matcher's other key opens.
func TestKeysOfOneMatcherAuthenticateNoBatch(t *testing.T) {
	directory := &replay.Directory{ReadKeys: func(uint64) (*store.BatchKeys, error) { return &store.BatchKeys{Keys: []byte("altered")}, nil }}
	replays := directoryReplays{network: protocoltest.NewFixtureNetwork(), cursors: []*directoryCursor{{node: node.Matcher(0), directory: directory}}}
	knownissue.ExpectFailure(t, 110, func(t testing.TB) { require.Error(t, replays.checkKeys(replays.cursors[0], 9)) })
}

// The plan and the key are restored from copies that precede the first installation.
func TestInstallWithoutAnArchiveOrAReceiptRefusesAPlanThatTheNetworkHasRunPast(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(25)
	plan := buildSignedPlan(t, c.newRequest(LostEverything))
	c.restartFromPlan(plan)
	c.runUntilBatch(plan.Plan.GetResumeBatch() + 5)
	installation := c.newInstallation(plan, node.Matcher(0), memoryfs.New().Root())
	installation.Stores, installation.ReceiptDirectories = nil, nil
	err := installation.Install(t.Context())
	knownissue.ExpectFailure(t, 114, func(t testing.TB) { require.Error(t, err) })
}
