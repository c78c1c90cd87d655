package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"testing"
	"time"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The monitor keeps every signed header across the recoveries, so it ends a run that gives a batch a second cut or result.
func TestDisasterSeeds(t *testing.T) { runSeeds(t, runDisasterSeed) }

func runDisasterSeed(seed uint64, log io.Writer) Result {
	return runScenario(seed, log, func(s *simulation) {
		genesis, losses := protocoltest.NewGenesis(), []disaster.Loss{disaster.LostMatchers, disaster.LostLedger, disaster.LostEverything}
		genesis.Parameters.SnapshotIntervalBatches = 6 + s.random.Uint64N(20)
		genesis.Parameters.AmendmentWindowMS = 24 * time.Hour.Milliseconds() // tradeUntilDisaster needs a finalized amendment that stays pending.
		if seed%2 == 0 {
			genesis.Parameters.RevealMode = protocol.RevealEscrow
		} else if s.drawChance(0.3) {
			genesis.Parameters.RulesVersion = protocol.Rules1
		}
		if s.createNetwork(genesis); seed%3 == 0 && s.drawChance(0.5) {
			losses = losses[:1]
		} else {
			s.enableArchive()
			for _, store := range s.archive.stores {
				store.OnRead = nil // The planner reads on several goroutines.
			}
		}
		s.startNetwork()
		var disasters []pastDisaster
		for _, loss := range []disaster.Loss{losses[seed%3], drawElement(s, losses)} {
			disasters = append(disasters, pastDisaster{loss, s.tradeUntilDisaster()})
			s.recoverFromLoss(loss)
		}
		s.auditRecoveredArchive(disasters)
	})
}

// tradeUntilDisaster leaves batches in every stage, and sometimes an amendment that is pending. It returns pastDisaster.dueBatch.
func (s *simulation) tradeUntilDisaster() (dueBatch uint64) {
	if s.drawChance(0.3) {
		change := protocol.SetParameters("withholding_fee_per_slot", fmt.Sprint(s.random.IntN(9)))
		relay, count := s.getMachine(node.Matcher(0)).process.relay, len(s.network.LiveAmendments())
		s.requireNoError(relay.Submit(*protocoltest.SignLiveAmendment(s.network, max(s.getLastEffectiveBatch(), s.monitor.watermark)+100_000, change)))
		s.waitUntil("the amendment is confirmed", recoveryTimeout, func() bool { return len(relay.ListConfirmed()) > count })
	}
	s.startLoad(50 * time.Millisecond)
	dueBatch = s.runBeforeDisaster(4*time.Second + s.drawDuration(8*time.Second))
	s.cutPowerOfEveryNode()
	return dueBatch
}

func (s *simulation) cutPowerOfEveryNode() {
	firstRole := drawElement(s, []node.Role{node.RoleMatcher, node.RoleLedger})
	for _, m := range s.machines {
		delay := s.drawDuration(drawElement(s, []time.Duration{20 * time.Millisecond, time.Second}))
		if m.id.Role != firstRole {
			delay += time.Second
		}
		s.schedule(delay, m.cutPower)
	}
	s.runFor(2 * time.Second)
	s.loadInterval = 0
	s.runFor(s.drawDuration(5 * time.Second))
}

// destroyDisks returns the survivors.
func (s *simulation) destroyDisks(loss disaster.Loss) (sources []disaster.Source) {
	lostRoles := map[disaster.Loss]node.Role{disaster.LostMatchers: node.RoleMatcher, disaster.LostLedger: node.RoleLedger}
	for _, m := range s.machines {
		if m.id.Role == lostRoles[loss] || (loss == disaster.LostEverything && m.id.Role != node.RoleGateway) {
			m.wipe()
		} else {
			sources = append(sources, disaster.Source{Node: m.id.WithGeneration(0), FS: m.disk.Root()})
		}
	}
	return sources
}

func (s *simulation) installPlan(loss disaster.Loss) *disaster.Plan {
	return s.installPlanFrom(loss, s.destroyDisks(loss), nil)
}

func (s *simulation) installPlanFrom(loss disaster.Loss, sources []disaster.Source, ledgerChanges []protocol.Change) *disaster.Plan {
	files, stores, ignoreBatch := memoryfs.New().Root(), s.archive.ledgerPolicy.Stores, func(uint64) {}
	report, err := disaster.BuildPlan(context.Background(), disaster.Request{
		Loss: loss, Genesis: s.genesis, Network: s.genesisNetwork.Clone(), Stores: stores, Sources: sources, LedgerChanges: ledgerChanges,
		StoppedAt: startTime.Add(s.now), OnBatch: ignoreBatch,
	}, files)
	s.requireNoError(err)
	signers := s.random.Perm(len(s.network.Matchers))[:matcherQuorum]
	for _, index := range signers {
		s.requireNoError(report.Plan.Sign(s.genesisNetwork, s.getMachine(node.Matcher(index)).key))
	}
	for _, result := range report.Plan.Results {
		s.monitor.recordHeader(headerKey{certify.SubjectResult, result.Header.Batch}, result.Header.Append(nil))
	}
	for _, m := range s.machines {
		if m.isDead {
			continue
		}
		if m.id.Role == node.RoleMatcher && loss != disaster.LostLedger {
			m.wipe()
		}
		// A matcher whose operator is absent catches up from the others.
		if m.id.Role == node.RoleMatcher && !slices.Contains(signers, m.id.Index) && s.drawChance(0.3) {
			continue
		}
		installation := disaster.Installation{
			Genesis: s.genesis, Network: s.network, Plan: report.Plan, Files: files, Stores: stores, IsPruning: len(stores) > 0 && s.drawChance(0.7),
			Target: disaster.Source{Node: m.id.WithGeneration(0), FS: m.disk.Root()}, Key: m.key, OnBatch: ignoreBatch,
		}
		s.requireNoError(installation.Install(context.Background()))
		m.cutPower()
	}
	return report.Plan
}

// skipBatches makes the monitor follow the chain that starts at the installed snapshot.
func (m *monitor) skipBatches(plan *disaster.Plan) {
	s := m.simulation
	files, err := store.OpenSnapshots(s.getMachine(node.Matcher(int(plan.Snapshot.Signatures[0].Signer))).disk.Root())
	s.requireNoError(err)
	state, err := snapshot.RestoreCertified(s.genesis, s.network, files, plan.GetResumeBatch()-1, 0)
	s.requireNoError(err)
	batch := state.Position.State.CutBatch
	m.chain.finalized, m.chain.state = []consensus.BlockID{state.Position.BlockID}, state.Position.State
	m.chain.finalizedCut, m.chain.finalizedClose = batch, batch
}

func (s *simulation) recoverFromLoss(loss disaster.Loss) { s.recoverWithPlan(loss, s.installPlan) }

func (s *simulation) recoverWithPlan(loss disaster.Loss, installPlan func(disaster.Loss) *disaster.Plan) {
	var pending []*clientcore.Envelope
	for _, c := range s.clients {
		pending = append(pending, c.pending...)
	}
	settledBatch, lastCut, lastEpoch := s.monitor.watermark, s.monitor.chain.finalizedCut, s.monitor.chain.state.Epochs.GetCurrent()
	plan := installPlan(loss)
	// Surviving matchers supply the batches whose finalization they had not synced.
	if s.counters["recovered_"+string(loss)]++; loss == disaster.LostMatchers && plan.LastBatch < settledBatch {
		s.reportViolation("the plan ends at batch %d, but batch %d has settled", plan.LastBatch, settledBatch)
	}
	resumeBatch := plan.GetResumeBatch()
	if loss != disaster.LostLedger {
		if s.monitor.skipBatches(plan); resumeBatch <= lastCut+s.network.Parameters.MaxExpiryBatches {
			s.reportViolation("batch %d can admit an envelope that was sealed at cut %d", resumeBatch, lastCut)
		}
	}
	s.monitor.watermark = max(settledBatch, resumeBatch-1)
	clear(s.monitor.durableBatches)
	clear(s.monitor.promisedBatches)
	clear(s.monitor.voters.batches)
	misled := slices.DeleteFunc(slices.Clone(s.clients), func(c *client) bool { return loss == disaster.LostLedger || c.core.SettledBatch() <= plan.LastBatch })
	s.heal()
	s.waitForNextSettlement()
	s.replaceMisledClients(misled)
	s.checkRecoveredNetwork(resumeBatch)
	if epoch := s.monitor.chain.state.Epochs.GetCurrent(); loss != disaster.LostLedger && lastEpoch != 0 && epoch <= lastEpoch {
		s.reportViolation("epoch %d follows epoch %d", epoch, lastEpoch)
	}
	s.checkInterruptedEnvelopes(pending)
}

func isBatchLost(err error) bool {
	failure, _ := errors.AsType[*kiwarav1.Error](err)
	return failure.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST
}

// replaceMisledClients requires that the clients that saw a lost batch stop, and then replaces every client.
func (s *simulation) replaceMisledClients(misled []*client) {
	if s.counters["misled_clients"] += uint64(len(misled)); len(misled) == 0 {
		return
	}
	s.waitUntil("every client that saw a lost batch has stopped", recoveryTimeout, func() bool {
		return !slices.ContainsFunc(misled, func(c *client) bool { return !isBatchLost(c.core.Err()) })
	})
	s.waitForFinalStatuses()
	previous := s.clients
	s.clients = nil
	for _, c := range previous {
		c.core.Stop(io.EOF)
		s.addClient(len(s.clients)*tradersPerClient, "trader", nil)
	}
	s.waitUntil("every client is connected", recoveryTimeout, func() bool {
		return !slices.ContainsFunc(s.clients, func(c *client) bool { return !c.core.HasConnected() })
	})
	recoveries := s.network.ListRecoveries()
	var streamErr error
	_, err := s.clients[0].core.Subscribe(&kiwarav1.Subscribe{AfterBatch: new(recoveries[len(recoveries)-1].LastBatch + 1)}, nil, func(err error) { streamErr = err })
	s.requireNoError(err)
	s.waitUntil("the gateway refuses to resume after a lost batch", recoveryTimeout, func() bool { return isBatchLost(streamErr) })
}

func (s *simulation) waitForFinalStatuses() {
	s.waitUntil("every envelope has a final status", recoveryTimeout, func() bool {
		return !slices.ContainsFunc(s.clients, func(c *client) bool { return len(c.pending) > 0 })
	})
}

func (s *simulation) checkRecoveredNetwork(resumeBatch uint64) {
	s.waitForFinalStatuses()
	s.waitUntil("every ledger node's state has matched the matchers'", recoveryTimeout, func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool {
			details, isLedger := m.getStatus().Details.(ledger.Details)
			return isLedger && len(details.Shards) > 0 && !s.monitor.voters.getLatest().isRetired(m.id) && details.VerifiedBatch < resumeBatch
		})
	})
	s.waitUntil("every node is ready", recoveryTimeout, s.areNodesReady)
	s.waitForTrading()
	for _, c := range s.clients {
		c.checkReplayAcrossRecoveries()
	}
}

// checkInterruptedEnvelopes allows an unknown status only where a client has stopped.
func (s *simulation) checkInterruptedEnvelopes(envelopes []*clientcore.Envelope) {
	for _, envelope := range envelopes {
		switch isSkipped := envelope.Verdict.Code == protocol.VerdictAdmitted && s.network.FindRecovery(envelope.Verdict.Batch) != nil; {
		case isBatchLost(envelope.Err) && (envelope.Status == clientcore.StatusUnknown || isSkipped && envelope.Status == clientcore.StatusExpired):
			s.counters["lost_envelopes_"+envelope.Status.String()]++
		case isSkipped || envelope.Status == clientcore.StatusUnknown:
			s.reportViolation("an envelope with verdict %v ended as %v: %v", envelope.Verdict, envelope.Status, envelope.Err)
		}
	}
}

// checkReplayAcrossRecoveries requires that a replay has each surviving batch as it was first seen, and no skipped one.
func (c *client) checkReplayAcrossRecoveries() {
	s, lastBatch, replayedBatch := c.simulation, c.settledBatch, uint64(0)
	replayed := map[uint64][]protocol.Section{}
	request := &kiwarav1.Subscribe{
		Traders: []uint32{uint32(c.traders[0].ID), uint32(c.traders[1].ID)}, AfterBatch: new(uint64), Canonical: true, EveryBatch: true,
		LastRecordKind: uint32(protocol.GetLastRecordKind()),
	}
	cancel, err := c.core.Subscribe(request, func(message *kiwarav1.SettledBatch) {
		settlement, err := clientcore.DecodeSettlement(message, func(clientcore.TraderRecords, *protocol.Record) {})
		s.requireNoError(errors.Join(err, s.network.CheckNotLost(message.Batch)))
		replayedBatch, replayed[message.Batch] = message.Batch, history.ConvertSettlement(c.index, settlement, 0).Sections
	}, s.requireNoError)
	s.requireNoError(err)
	defer cancel()
	s.waitUntil("the whole history is replayed", recoveryTimeout, func() bool { return replayedBatch >= lastBatch })
	for _, seen := range s.history.Settlements {
		if seen.Connection == c.index && len(seen.Sections) > 0 && s.network.FindRecovery(seen.Batch) == nil && !reflect.DeepEqual(seen.Sections, replayed[seen.Batch]) {
			s.reportViolation("the replayed batch %d differs from what client %d first saw", seen.Batch, c.index)
		}
	}
}
