package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// recoverFromLoss requires that every ledger node's state matches the matchers' after the recovery.
func TestRecoveryAcrossAChangeOfRules(t *testing.T) {
	const skippedLeadBatches, archivedLeadBatches = 150, 20
	for name, test := range map[string]struct {
		from, to protocol.RulesVersion
		loss     disaster.Loss
	}{
		"skipped 1 to 2":  {protocol.Rules1, protocol.Rules2, disaster.LostMatchers},
		"skipped 1 to 3":  {protocol.Rules1, protocol.Rules3, disaster.LostMatchers},
		"skipped 3 to 4":  {protocol.Rules3, protocol.Rules4, disaster.LostMatchers},
		"skipped 4 to 5":  {protocol.Rules4, protocol.Rules5, disaster.LostMatchers},
		"archived 4 to 5": {protocol.Rules4, protocol.Rules5, disaster.LostEverything},
		"skipped 2 to 3":  {protocol.Rules2, protocol.Rules3, disaster.LostMatchers},
		"archived 1 to 2": {protocol.Rules1, protocol.Rules2, disaster.LostEverything},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runScenario(1, nil, func(s *simulation) {
				genesis, leadBatches := protocoltest.NewGenesis(), uint64(skippedLeadBatches)
				genesis.Parameters.SnapshotIntervalBatches, genesis.Parameters.RulesVersion = 8, test.from
				if s.createNetwork(genesis); test.loss == disaster.LostEverything {
					// Only the archived inputs will hold the amendment.
					s.enableArchive()
					s.archive.matcherPolicy.SnapshotStride, leadBatches = 100, archivedLeadBatches
					for _, store := range s.archive.stores {
						store.OnRead = nil
					}
				}
				s.startNetwork()
				relay, effectiveBatch := s.getMachine(node.Matcher(0)).process.relay, s.monitor.watermark+leadBatches
				s.requireNoError(relay.Submit(*protocoltest.SignLiveAmendment(s.network, effectiveBatch, protocol.SetParameters("rules_version", fmt.Sprint(uint64(test.to))))))
				s.waitUntil("the amendment is confirmed", recoveryTimeout, func() bool { return len(relay.ListConfirmed()) > 0 })
				s.startLoad(50 * time.Millisecond)
				if s.runFor(2 * time.Second); test.loss == disaster.LostEverything {
					s.waitUntil("results of the new rules are archived", pruningTimeout, func() bool {
						return s.getMachine(node.Ledger(0)).getStatus().Details.(ledger.Details).Archive.ArchivedBatch > effectiveBatch+archivedLeadBatches
					})
				}
				for _, m := range s.machines {
					if m.cutPower(); m.id.Role == node.RoleGateway && test.loss == disaster.LostEverything {
						m.disk = memoryfs.New()
					}
				}
				s.loadInterval = 0
				s.runFor(pollInterval) // The clients still receive the settlements in transit.
				s.recoverFromLoss(test.loss)
			}).Err)
		})
	}
}
