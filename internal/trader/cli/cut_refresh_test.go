package cli

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// fakeProgressSource has a stream that advances settledBatch without a cut certificate.
type fakeProgressSource struct {
	done                               <-chan struct{}
	settledBatch, cutBatch, queryCount atomic.Uint64
}

func (s *fakeProgressSource) Done() <-chan struct{}            { return s.done }
func (s *fakeProgressSource) SettledBatch() uint64             { return s.settledBatch.Load() }
func (s *fakeProgressSource) GetCertifiedCut() (uint64, int64) { return s.cutBatch.Load(), 0 }

func (s *fakeProgressSource) GetProgress(context.Context) (*kiwarav1.Progress, error) {
	s.queryCount.Add(1)
	s.cutBatch.Store(s.settledBatch.Load())
	return &kiwarav1.Progress{}, nil
}

func TestCertifiedCutFollowsTheSettledBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &fakeProgressSource{done: t.Context().Done()}
		go refreshCertifiedCut(source)
		for _, batch := range []uint64{9, 129} {
			source.settledBatch.Store(batch)
			time.Sleep(3 * time.Second)
			synctest.Wait()
			require.Equal(t, batch, source.cutBatch.Load())
		}
		require.EqualValues(t, 2, source.queryCount.Load())
	})
}
