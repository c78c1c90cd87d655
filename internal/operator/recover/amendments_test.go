package recover

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// restoreSnapshot returns the state from which the matchers resume.
func restoreSnapshot(t *testing.T, request *Request, plan signedPlan) *snapshot.State {
	content, err := storage.ReadFile(plan.files, snapshotName)
	require.NoError(t, err)
	state, err := snapshot.Restore(request.Genesis, protocoltest.NewNetwork(request.Genesis), content, 1)
	require.NoError(t, err)
	return state
}

// listRecordBatches clears count empty batches from the resume batch on, and returns the batch of each record of kind.
func listRecordBatches(t *testing.T, request *Request, plan signedPlan, count uint64, kind protocol.RecordKind) []uint64 {
	return clearAndListRecordBatches(t, restoreSnapshot(t, request, plan).Exchange, count, kind)
}

func clearAndListRecordBatches(t *testing.T, cleared *exchange.Exchange, count uint64, kind protocol.RecordKind) (batches []uint64) {
	for range count {
		batch := cleared.Header().Batch + 1
		result, err := cleared.ApplyBatch(&protocol.BatchInput{Batch: batch, TimeMS: 2000})
		require.NoError(t, err)
		for _, slice := range result.Slices {
			var records protocol.RecordReader
			for sections := protocol.NewSliceReader(slice); sections.Next(); {
				for records.Reset(&sections.Section); records.Next(); {
					if records.Kind == kind {
						batches = append(batches, batch)
					}
				}
			}
		}
	}
	return batches
}

func TestFirstBatchPublishesTheTermsOfSkippedRules(t *testing.T) {
	for _, rules := range []protocol.RulesVersion{protocol.Rules1, protocol.Rules2} {
		request := newRequest()
		request.Genesis.Parameters.RulesVersion = rules
		request.Loss, request.Network = LostEverything, protocoltest.NewNetwork(request.Genesis)
		addLedgerSource(t, request, 0, 1)
		protocoltest.Amend(request.Network, 90, protocol.SetParameters("rules_version", "3"))
		// The second recovery follows the first before any batch is cleared.
		for range 2 {
			plan := buildSignedPlan(t, *request)
			require.Equal(t, []uint64{plan.Plan.GetResumeBatch()}, slices.Compact(listRecordBatches(t, request, plan, 3, protocol.RecordTermsChanged)))
		}
	}
}

func TestPendingReplacementsOfTraderKeysSurvive(t *testing.T) {
	probe := newRequest()
	probe.Loss = LostEverything
	addLedgerSource(t, probe, 0, 1)
	resumeBatch := buildSignedPlan(t, *probe).Plan.GetResumeBatch()
	for _, batches := range [][]uint64{{90, 95}, {90, resumeBatch}, {resumeBatch, resumeBatch + 1}, {resumeBatch + 5, resumeBatch + 9}} {
		request := newRequest()
		request.Loss = LostEverything
		addLedgerSource(t, request, 0, 1)
		for index, batch := range batches {
			protocoltest.Amend(request.Network, batch, protocol.ReplaceTraderKey(fmt.Sprint(1+index), protocoltest.DeriveKey("trader", 90+index).PublicKey().String()))
		}
		plan := buildSignedPlan(t, *request)
		require.NoError(t, plan.Plan.Validate(protocoltest.NewNetwork(request.Genesis)))
		require.Equal(t, resumeBatch, plan.Plan.GetResumeBatch())
		require.Len(t, listRecordBatches(t, request, plan, 20, protocol.RecordStatusChanged), len(batches), "each of %v starts once", batches)
	}
}

func TestDigestIsIndependentOfTheCopiesOfAnAmendment(t *testing.T) {
	request := newRequest()
	amended := request.Network.Clone()
	protocoltest.Amend(amended, 90, protocol.SetParameters("batch_interval_ms", "100"))
	for index := range 2 {
		addLedgerSource(t, request, index, 1)
		stored := amended.LiveAmendments()[0]
		stored.Confirmations = stored.Confirmations[index:]
		require.NoError(t, governance.WriteStored(request.Sources[index].FS, []protocol.LiveAmendment{stored}))
	}
	file := amended.LiveAmendments()[0]
	require.NoError(t, file.Sign(amended, protocoltest.DeriveKey("matcher", 6)))
	digests := map[protocol.Hash]bool{}
	for _, hasFile := range []bool{false, false, true} {
		attempt := *request
		attempt.Network = request.Network.Clone()
		if slices.Reverse(request.Sources); hasFile {
			require.NoError(t, attempt.Network.AdoptFinalized(&file))
		}
		report, err := BuildPlan(t.Context(), attempt, memoryfs.New().Root())
		require.NoError(t, err)
		digests[report.Plan.ComputeDigest(attempt.Network)] = true
	}
	require.Len(t, digests, 1)
}

func TestPlanRefusesResultsOfUnknownRules(t *testing.T) {
	for _, rules := range []protocol.RulesVersion{protocol.Rules1, protocol.Rules2} {
		request := newRequest()
		request.Genesis.Parameters.RulesVersion = rules
		request.Loss, request.Network = LostEverything, protocoltest.NewNetwork(request.Genesis)
		protocoltest.Amend(request.Network, 3, protocol.SetParameters("rules_version", fmt.Sprint(uint64(rules)+1)))
		addLedgerSource(t, request, 0, 5)
		require.NoError(t, tryBuildPlan(t, request))
		request.Network = protocoltest.NewNetwork(request.Genesis)
		require.ErrorContains(t, tryBuildPlan(t, request), "pass the missing one as --amendment")
	}
}

func TestPlanFindsARecoveryAfterAKeyChange(t *testing.T) {
	c, replaced, newKey := startCluster(t), node.Matcher(3), protocoltest.DeriveKey("matcher", 99)
	c.runUntilBatch(2)
	member := protocol.Member{Name: "new", Key: newKey.PublicKey(), Address: "new.example:7000"}
	amendment := protocoltest.SignLiveAmendment(c.Network, 90, c.Network.ProposeMemberChange(replaced, member))
	for index := range protocoltest.MatcherCount {
		c.SendMessage(node.Ledger(0), node.Matcher(index), node.Message{Kind: node.KindAmendmentProposal, Payload: amendment.Append(nil)})
	}
	c.runUntilBatch(35)
	request := c.newRequest(LostEverything)
	first := buildSignedPlan(t, request)
	require.NoError(t, first.Plan.Sign(request.Network, newKey))
	uploadPlanSnapshot(t, request.Network, first, c.listStores())
	require.Len(t, buildSignedPlan(t, c.newRequest(LostEverything)).Plan.Amendments, 3, "the key and both recoveries")
}

func TestRules4PublishTheTermsThatARecoveryByRelease040HasSkipped(t *testing.T) {
	// Release 0.4.0 writes no tag and no rules of the last cleared batch before the snapshot's version.
	const lastClearedRulesBytes = 2
	request := newRequest()
	request.Genesis.Parameters.RulesVersion = protocol.Rules2
	request.Loss, request.Network = LostEverything, protocoltest.NewNetwork(request.Genesis)
	addLedgerSource(t, request, 0, 1)
	protocoltest.Amend(request.Network, 90, protocol.SetParameters("rules_version", "3"))
	plan := buildSignedPlan(t, *request)
	encoded := restoreSnapshot(t, request, plan).Exchange.Snapshot().Append(nil)
	restored, err := exchange.Restore(request.Genesis, request.Network, encoded[lastClearedRulesBytes:], 1)
	require.NoError(t, err)
	effectiveBatch := plan.Plan.GetResumeBatch() + 3
	protocoltest.Amend(request.Network, effectiveBatch, protocol.SetParameters("rules_version", "4"))
	require.Equal(t, []uint64{effectiveBatch}, slices.Compact(clearAndListRecordBatches(t, restored, 6, protocol.RecordTermsChanged)))
}
