package flow

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// manualEnvironment finishes its work only in runWork.
type manualEnvironment struct {
	node.Environment
	now       time.Duration
	callbacks []func()
	log       bytes.Buffer
	sent      []node.Message
}

func (e *manualEnvironment) Now() time.Duration                   { return e.now }
func (e *manualEnvironment) Run(_, done func())                   { e.callbacks = append(e.callbacks, done) }
func (e *manualEnvironment) Logger() *slog.Logger                 { return slog.New(slog.NewTextHandler(&e.log, nil)) }
func (e *manualEnvironment) Send(_ node.ID, message node.Message) { e.sent = append(e.sent, message) }

// runWork runs two overlapping items of stage for duration.
func (e *manualEnvironment) runWork(meter *Meter, stage Stage, duration time.Duration) {
	for range 2 {
		meter.WrapEnvironment(stage).Run(nil, func() {})
	}
	e.now += duration
	for _, done := range e.callbacks {
		done()
	}
	e.callbacks = nil
}

func newTestMeter(rulesVersion protocol.RulesVersion) (*Meter, *manualEnvironment) {
	genesis, environment := protocoltest.NewGenesis(), &manualEnvironment{}
	genesis.Parameters.RulesVersion = rulesVersion
	return NewMeter(environment, protocoltest.NewNetwork(genesis)), environment
}

func TestUtilizationIsThatOfTheBusiestStage(t *testing.T) {
	meter, environment := newTestMeter(protocol.Rules3)
	environment.runWork(meter, StageVerify, 50*time.Millisecond)
	environment.runWork(meter, StageClear, 100*time.Millisecond)
	environment.now += 50 * time.Millisecond
	require.InDelta(t, 0.5, meter.MeasureUtilization(), 1e-9)

	meter.WrapEnvironment(StageOpen).Run(nil, func() {})
	environment.now += modelInterval
	require.InDelta(t, 1, meter.MeasureUtilization(), 1e-9, "work that is still running")
}

func TestLogThatIsAlwaysSyncingIsSaturatedOnlyByLongSyncs(t *testing.T) {
	for syncTime, expected := range map[time.Duration]float64{10 * time.Millisecond: 0.05, modelInterval: 1} {
		meter, environment := newTestMeter(protocol.Rules3)
		for range 20 {
			environment.runWork(meter, StageStore, syncTime)
		}
		require.InDelta(t, expected, meter.MeasureUtilization(), 1e-6)
	}
}

func TestReportsStartWithRules3AndAreSpaced(t *testing.T) {
	for rulesVersion, expectedCount := range map[protocol.RulesVersion]int{protocol.Rules2: 0, protocol.Rules3: protocoltest.GatewayCount} {
		meter, environment := newTestMeter(rulesVersion)
		environment.now = modelInterval
		meter.SendReport(1, 0)
		meter.SendReport(2, 0)
		require.Len(t, environment.sent, expectedCount)
	}
}

func TestLateBatchLogsItsSlowStageAtALimitedRate(t *testing.T) {
	meter, environment := newTestMeter(protocol.Rules3)
	finishBatch := func(batch uint64, clearingTime, idleTime time.Duration) {
		environment.runWork(meter, StageClear, clearingTime)
		environment.now += idleTime
		meter.FinishBatch(batch)
	}
	finishBatch(1, time.Second, 0)
	finishBatch(2, 100*time.Millisecond, 100*time.Millisecond)
	require.Empty(t, environment.log.String())
	finishBatch(3, time.Second, 0)
	finishBatch(4, time.Second, 0)
	finishBatch(5, time.Millisecond, lateLogInterval)
	lines := strings.Split(strings.TrimSpace(environment.log.String()), "\n")
	require.Len(t, lines, 2)
	require.Contains(t, lines[0], `msg="late batch" batch=3 slow_stage=clear`)
	require.Contains(t, lines[1], "batch=5 slow_stage=peers")
}
