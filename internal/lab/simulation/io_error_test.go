package simulation

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// ioFaults are not in faults, where they would change what each regression seed draws.
var ioFaults = []fault{
	{name: "failed_sync", inject: (*injector).failNextSync},
	{name: "cluster_failed_sync", inject: func(i *injector, _ *machine) {
		for _, m := range i.machines {
			i.failNextSync(m)
		}
	}},
	{name: "matcher_unreadable_page", inject: func(i *injector, _ *machine) { i.makePageUnreadable(drawElement(i.simulation, i.faultyMatchers)) }},
	{name: "ledger_unreadable_page", inject: func(i *injector, _ *machine) { i.makePageUnreadable(i.faultyLedger) }},
	{name: "cluster_power_loss", inject: (*injector).cutAllPower},
}

// failNextSync fails one file sync of m's process. Half of the time the process restarts before it retries.
func (i *injector) failNextSync(m *machine) {
	disk, failingProcess := m.disk, m.process
	disk.SetHook(func(operation memoryfs.Operation, _ string) error {
		if operation != memoryfs.SyncFile || m.process != failingProcess {
			return nil
		}
		disk.SetHook(nil)
		if i.drawChance(0.5) {
			m.kill()
			i.schedule(time.Millisecond, m.start)
		}
		return syscall.EIO
	})
}

func (i *injector) makePageUnreadable(m *machine) {
	i.logger.Info("made a page unreadable", "node", m.id, "file", m.disk.MakePageUnreadable(i.random))
	m.kill()
	m.start()
}

func (v variant) runIOFaults(s *simulation) {
	s.createNetwork(v.drawGenesis(s, false))
	injector := newInjector(s)
	s.startNetwork()
	s.startLoad(150 * time.Millisecond)
	for range faultsPerRun {
		injector.inject(drawElement(s, ioFaults))
		s.runFor(s.drawDuration(2 * maxFaultGap))
		injector.repairRandomly()
	}
	s.finishRun()
}

func TestIOErrorSeeds(t *testing.T) {
	seeds := slices.Clone(ioRegressionSeeds)
	for index := range uint64(*seedCount) {
		seeds = append(seeds, *firstSeed+index)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runScenario(seed, getTraceWriter(), traderVariant.runIOFaults).Err)
			require.NoError(t, runScenario(seed, getTraceWriter(), escrowVariant.runIOFaults).Err)
		})
	}
}
