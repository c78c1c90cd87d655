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

// archivedChunks supplies the pipeline with stored chunks, and verifies every signature in them.
type archivedChunks struct {
	network *protocol.Network
	archive *store.Archive
	// err is the first failure. The handle of an unreadable chunk is nil.
	err error
}

func (a *archivedChunks) AcquireChunks(references []sequencer.Reference) []*chunks.Handle {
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

func (a *archivedChunks) readChunk(reference sequencer.Reference) (*chunks.Handle, error) {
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

func (*archivedChunks) FindHandles(references []sequencer.Reference) []*chunks.Handle {
	return make([]*chunks.Handle, len(references))
}

func (*archivedChunks) LoadReveals(uint64) []*verdict.CheckedChunk { return nil }
