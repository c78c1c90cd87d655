package stagemeter

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// manualEnvironment finishes its work only in runWork.
type manualEnvironment struct {
	node.Environment
	now       time.Duration
	callbacks []func()
	log       bytes.Buffer
}

func (e *manualEnvironment) Now() time.Duration   { return e.now }
func (e *manualEnvironment) Run(_, done func())   { e.callbacks = append(e.callbacks, done) }
func (e *manualEnvironment) Logger() *slog.Logger { return slog.New(slog.NewTextHandler(&e.log, nil)) }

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

func TestLateBatchLogsItsSlowStageAtALimitedRate(t *testing.T) {
	environment := &manualEnvironment{}
	meter := New(environment, protocoltest.NewNetwork(protocoltest.NewGenesis()))
	finishBatch := func(batch uint64, clearingTime, idleTime time.Duration) {
		environment.runWork(meter, StageClear, clearingTime)
		environment.now += idleTime
		meter.FinishBatch(batch)
	}
	finishBatch(1, time.Second, 0)
	finishBatch(2, 100*time.Millisecond, 100*time.Millisecond)
	require.Empty(t, environment.log.String())
	for range 20 { // A log that always has a short sync running is not the slow stage.
		environment.runWork(meter, StageStore, 15*time.Millisecond)
	}
	finishBatch(3, 0, 0)
	require.Empty(t, environment.log.String())
	finishBatch(3, time.Second, 0)
	finishBatch(4, time.Second, 0)
	finishBatch(5, time.Millisecond, lateLogInterval)
	lines := strings.Split(strings.TrimSpace(environment.log.String()), "\n")
	require.Len(t, lines, 2)
	require.Contains(t, lines[0], `msg="late batch" batch=3 slow_stage=clear`)
	require.Contains(t, lines[1], "batch=5 slow_stage=peers")
}
