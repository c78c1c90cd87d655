package replay

import (
	"cmp"
	"runtime"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/protocol"
)

// archivedInputs supplies the pipeline with stored chunks and keys, and verifies every signature in them.
type archivedInputs struct {
	network *protocol.Network
	archive *store.Archive
	// err is the first failure. The handle of an unreadable chunk is nil.
	err error
}

func (a *archivedInputs) AcquireChunks(references []sequencer.Reference) []*chunks.Handle {
	handles := make([]*chunks.Handle, len(references))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, reference := range references {
		group.Go(func() (err error) {
			handles[i], err = a.readChunk(reference)
			return err
		})
	}
	a.err = cmp.Or(a.err, group.Wait())
	return handles
}

func (a *archivedInputs) readChunk(reference sequencer.Reference) (*chunks.Handle, error) {
	encoded, err := a.archive.ReadChunk(reference.Digest)
	if err != nil {
		return nil, err
	}
	chunk, err := store.VerifyChunk(a.network, reference, encoded)
	if err != nil {
		return nil, err
	}
	return chunks.NewHandle(verdict.CheckChunk(a.network, chunk)), nil
}

func (*archivedInputs) FindHandles(references []sequencer.Reference) []*chunks.Handle {
	return make([]*chunks.Handle, len(references))
}

func (*archivedInputs) LoadReveals(uint64) []*verdict.CheckedChunk { return nil }

func (a *archivedInputs) Read(batch uint64, done func(*store.BatchKeys)) {
	keys, err := a.archive.ReadKeys(batch)
	a.err = cmp.Or(a.err, err)
	done(keys)
}

// Put is never called, because a replay has no peers.
func (*archivedInputs) Put(*store.BatchKeys, func()) {}
