package archiving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
)

// blockedEnvironment finishes a task only when the test calls finishTask.
type blockedEnvironment struct {
	node.Environment
	now        time.Duration
	finishTask func()
}

func (e *blockedEnvironment) Now() time.Duration   { return e.now }
func (e *blockedEnvironment) NewQueue() node.Queue { return e }
func (e *blockedEnvironment) Run(_, done func())   { e.finishTask = done }

func TestStoreThatDoesNotAnswerIsNamed(t *testing.T) {
	environment, store := &blockedEnvironment{now: time.Hour}, &memorystore.Store{}
	worker := NewWorker(environment, time.Second)
	worker.Run(func() error { return nil }, func(error) {})
	require.NoError(t, worker.GetStoreError(store))
	environment.now += slowTaskDuration
	require.EqualError(t, worker.GetStoreError(store), "an upload to memory has not finished after 30s")
	environment.finishTask()
	require.NoError(t, worker.GetStoreError(store))
}
