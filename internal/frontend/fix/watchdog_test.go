package fix

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// blockingDirectory blocks each Open until released is closed, once isBlocked is set.
type blockingDirectory struct {
	storage.FS
	isBlocked atomic.Bool
	released  <-chan struct{}
}

func (d *blockingDirectory) Open(name string) (storage.File, error) {
	if d.isBlocked.Load() {
		<-d.released
	}
	return d.FS.Open(name)
}

// It uses real time, as TestBlockedDiskLeavesNoOrderOpen does.
func TestWatchdogDetectsABlockedResend(t *testing.T) {
	t.Parallel()
	watchdog := &diskWatchdog{timeout: time.Second}
	ctx, cancel := context.WithTimeout(t.Context(), 5*watchdog.timeout)
	defer cancel()
	directory := &blockingDirectory{FS: memoryfs.New().Root(), released: ctx.Done()}
	j, err := openJournal(directory, identity{Version: journalVersion}, watchdog)
	require.NoError(t, err)
	require.NoError(t, j.stageMessage(1, fixsession.NewMessage(enum.MsgType_HEARTBEAT).Encode()))
	require.NoError(t, j.flush())
	go j.reportProgress(ctx)
	directory.isBlocked.Store(true)
	err = watchdog.run(func() error {
		_, err := j.readMessage(1)
		return err
	})
	require.ErrorContains(t, err, "has not responded")
}
