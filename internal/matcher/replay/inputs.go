package replay

import (
	"cmp"
	"runtime"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
)

// source supplies verified inputs. An error wraps fs.ErrNotExist if the input is not stored.
type source interface {
	// readNextBlock returns io.EOF after the last block. The inputs up to clearedBatch are no longer needed.
	readNextBlock(clearedBatch uint64) (*ordering.Block, error)
	// readChunk is safe for concurrent use.
	readChunk(reference sequencer.Reference) (*verdict.CheckedChunk, error)
	readKeys(batch uint64) (*store.BatchKeys, error)
}

// pipelineInputs adapts a source to the pipeline and the opening stages.
type pipelineInputs struct {
	source
	// err is the first failure. The handle of an unreadable chunk is nil.
	err error
}

func (p *pipelineInputs) AcquireChunks(references []sequencer.Reference) []*chunks.Handle {
	handles := make([]*chunks.Handle, len(references))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, reference := range references {
		group.Go(func() error {
			checked, err := p.readChunk(reference)
			if err == nil {
				handles[i] = chunks.NewHandle(checked)
			}
			return err
		})
	}
	p.err = cmp.Or(p.err, group.Wait())
	return handles
}

func (*pipelineInputs) FindHandles(references []sequencer.Reference) []*chunks.Handle {
	return make([]*chunks.Handle, len(references))
}

func (*pipelineInputs) LoadReveals(uint64) []*verdict.CheckedChunk { return nil }

func (p *pipelineInputs) Read(batch uint64, done func(*store.BatchKeys)) {
	keys, err := p.readKeys(batch)
	p.err = cmp.Or(p.err, err)
	done(keys)
}

// Put is called only for an empty batch, because a replay has no peers.
func (*pipelineInputs) Put(*store.BatchKeys) {}
