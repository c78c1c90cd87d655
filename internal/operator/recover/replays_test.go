package recover

import (
	"io"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// replaceReport makes a faulty matcher sign its report of batch again, with another clock, in the segment name of store.
func (c *testCluster) replaceReport(store *memorystore.Store, name string, batch uint64) {
	c.editBlocks(store, name, func(block *consensus.Block) {
		markers, err := sequencer.DecodePayload(c.Network, block.Payload)
		if require.NoError(c.t, err); len(markers) > 0 && markers[0].ID() == sequencer.CutOf(batch) {
			own := markers[0][0]
			markers[0][0] = sequencer.NewReport(c.Network, protocoltest.DeriveKey("matcher", int(own.Signer)), int(own.Signer), own.MarkerID, own.ClockMS+60_000, own.Chunks)
			block.Payload = sequencer.EncodePayload(markers)
		}
	})
}

// editBlocks calls editBlock for each block but the first in the segment name of store, and keeps their hash chain valid.
func (c *testCluster) editBlocks(store *memorystore.Store, name string, editBlock func(*consensus.Block)) {
	frames, err := store.Get(name)
	require.NoError(c.t, err)
	content, err := objectstore.ReadFrame(&frames, nil)
	require.NoError(c.t, err)
	blocks := codec.ReadList(codec.NewDecoder(content[1:]), func(decoder *codec.Decoder) consensus.Block {
		return consensus.Block{BlockID: consensus.ReadBlockID(decoder), Payload: decoder.Bytes(sequencer.MaxPayloadBytes)}
	})
	for index := 1; index < len(blocks); index++ {
		block := &blocks[index]
		editBlock(block)
		block.BlockID = consensus.NewBlock(c.Network.ID, block.View, blocks[index-1].BlockID, block.Payload).BlockID
	}
	content = codec.AppendList(content[:1:1], blocks, func(block *consensus.Block, buffer []byte) []byte {
		return codec.AppendBytes(block.Append(buffer), block.Payload)
	})
	require.NoError(c.t, store.Put(name, append(objectstore.AppendFrame(nil, content), frames...)))
}

func TestPlanCertifiesNoResultOfAlteredInputs(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(78)
	intact := buildSignedPlan(t, c.newRequest(LostEverything))
	require.EqualValues(t, 70, intact.Plan.LastBatch)
	require.Len(t, intact.Plan.Results, 30)

	c.replaceReport(c.stores[0], "inputs/000000000061", 65)
	require.Equal(t, intact.LastHeader, buildSignedPlan(t, c.newRequest(LostEverything)).LastHeader, "the second store is intact")

	c.replaceReport(c.stores[1], "inputs/000000000061", 65)
	altered := buildSignedPlan(t, c.newRequest(LostEverything))
	require.EqualValues(t, 60, altered.Plan.LastBatch)
	require.ErrorContains(t, altered.EndReason, "the archived inputs of batches 61 to 70: altered inputs give result")

	c.removeObjects(func(name string) bool { return name == "inputs/000000000061.certificate" })
	uncertified := buildSignedPlan(t, c.newRequest(LostEverything))
	require.EqualValues(t, 60, uncertified.Plan.LastBatch)
	require.ErrorContains(t, uncertified.EndReason, "no certificate authenticates the archived inputs of batches 61 to 70")
}

// Matchers of release 0.4.0 archive no certificates.
func TestSnapshotsAuthenticateInputsWithoutCertificates(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(118)
	c.removeObjects(func(name string) bool {
		return strings.HasSuffix(name, ".certificate") || strings.HasPrefix(name, "results/")
	})
	require.EqualValues(t, 80, buildSignedPlan(t, c.newRequest(LostEverything)).Plan.LastBatch)
	c.removeObjects(func(name string) bool { return strings.HasPrefix(name, "snapshots/") })
	require.Greater(t, buildSignedPlan(t, c.newRequest(LostLedger, listMatchers(1, 3)...)).Plan.LastBatch, uint64(115))
}

func TestEnvelopeKeysOfADirectoryNeedEvidence(t *testing.T) {
	const batch, isAbsent = 9, ""
	for name, test := range map[string]struct {
		// keys is indexed by matcher. Those of matcher 0 are checked.
		keys       []string
		isUnopened bool
		isTrusted  bool
		expected   string
	}{
		"one opens every envelope":    {keys: []string{"a"}, expected: "no certificate covers the envelope keys of batch 9"},
		"two open every envelope":     {keys: []string{"a", "a"}, expected: "expected the directories of 3 that agree"},
		"three open every envelope":   {keys: []string{"a", "a", "a"}},
		"a trusted one opens all":     {keys: []string{"a"}, isTrusted: true},
		"a trusted one leaves one":    {keys: []string{"a"}, isTrusted: true, isUnopened: true, expected: "expected the directories of 3 that agree"},
		"one leaves a malformed one":  {keys: []string{"a"}, isUnopened: true, expected: "expected the directories of 3 that agree"},
		"three leave a malformed one": {keys: []string{"a", "b", "a", "a"}, isUnopened: true},
		"another matcher differs":     {keys: []string{"a", "b"}, expected: "expected the directories of 3 that agree"},
		"a quorum differs":            {keys: []string{"a", "b", "b", "b", "b", "b", "a"}, expected: "expected the directories of 3 that agree"},
		"too few for a certificate":   {keys: []string{"a", "a", 6: isAbsent}, isUnopened: true, expected: io.EOF.Error()},
	} {
		replays := directoryReplays{network: protocoltest.NewFixtureNetwork(), trustsKeys: test.isTrusted}
		for index, keys := range test.keys {
			directory := &replay.Directory{ReadKeys: func(uint64) (*store.BatchKeys, error) {
				if keys == isAbsent {
					return nil, fs.ErrNotExist
				}
				return &store.BatchKeys{Keys: []byte(keys)}, nil
			}}
			replays.cursors = append(replays.cursors, &directoryCursor{node: node.Matcher(index), directory: directory, unopenedBatches: map[uint64]bool{}})
		}
		replays.findDigest = func(uint64) (protocol.Hash, error) { return protocol.Hash{}, nil }
		input := &protocol.BatchInput{Batch: batch, Envelopes: make([]protocol.BatchEnvelope, 1)}
		if input.Envelopes[0].Verdict = protocol.VerdictAdmitted; !test.isUnopened {
			input.Envelopes[0].Body = []byte{1}
		}
		replays.cursors[0].recordUnopened(input)
		err := replays.authenticateResult(replays.cursors[0], &protocol.ResultHeader{Batch: batch}, protocol.Hash{})
		if test.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
}

func TestPlanReadsTheSpools(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(25)
	for _, store := range c.stores {
		store.SetFault(memorystore.Full)
	}
	c.runUntilBatch(125)
	require.Greater(t, buildSignedPlan(t, c.newRequest(LostLedger, listMatchers(0, 3)...)).Plan.LastBatch, uint64(120))
}

func TestRestartedProgressHidesNoSegment(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(70)
	progress, err := c.stores[0].Get("results/0001/progress")
	require.NoError(t, err)
	c.runUntilBatch(150)
	c.removeObjects(func(name string) bool { return strings.HasPrefix(name, "inputs/") })
	for _, store := range c.stores {
		require.NoError(t, store.Put("results/0001/progress", progress))
	}
	require.EqualValues(t, 120, buildSignedPlan(t, c.newRequest(LostEverything)).Plan.LastBatch)
}

func TestPlanRecomputesASegmentThatEveryStoreHasLost(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(150)
	c.removeObjects(func(name string) bool { return name == "results/0001/000000000041.segment" })
	plan := buildSignedPlan(t, c.newRequest(LostEverything))
	require.Greater(t, plan.Plan.LastBatch, uint64(120))
	require.NoError(t, c.installPlan(plan, node.Ledger(0), memoryfs.New().Root()))

	c.removeObjects(func(name string) bool {
		return name == "inputs/000000000051" || name == "results/0001/000000000041.segment"
	})
	incomplete := buildSignedPlan(t, c.newRequest(LostEverything), "51-80")
	require.Equal(t, plan.LastHeader, incomplete.LastHeader)
	require.EqualValues(t, 51, incomplete.MissingBatch)
}
