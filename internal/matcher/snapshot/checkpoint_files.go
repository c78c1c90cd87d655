package snapshot

import (
	"errors"
	"io/fs"
	"slices"

	"kiwara.example/kiwara/internal/matcher/snapshot/patch"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/platform/storage"
)

// checkpointWriter stores each checkpoint either whole, or as a patch of the last whole one. Its calls must not overlap.
type checkpointWriter struct {
	files *store.Snapshots
	// base is the whole checkpoint on disk, unless writeCount is 0.
	base   patch.Base
	buffer []byte
	// writeCount and writtenBytes cover the whole checkpoint and its patches.
	writeCount, writtenBytes int
}

// writeCheckpoint blocks. Patches grow with their distance from the base, so the bytes per
// checkpoint are lowest if the base is replaced once a patch would raise their mean.
func (w *checkpointWriter) writeCheckpoint(state *Capture) error {
	if w.writeCount > 0 {
		w.buffer = w.base.Encode(w.buffer, state.encodeSections)
		if len(w.buffer)*w.writeCount <= w.writtenBytes {
			w.writeCount++
			w.writtenBytes += len(w.buffer)
			return w.files.WriteCheckpointPatch(storage.Pace(slices.Chunk(w.buffer, snapshotPartBytes)))
		}
	}
	w.writeCount = 0
	content := w.base.Reset(state.encodeSections)
	if err := w.files.WriteCheckpoint(storage.Pace(slices.Chunk(content, snapshotPartBytes))); err != nil {
		return err
	}
	w.writeCount, w.writtenBytes = 1, len(content)
	return nil
}

// readCheckpoint returns the content of the latest intact checkpoint. patchErr says why that is not the latest one.
func readCheckpoint(files *store.Snapshots) (content []byte, patchErr, err error) {
	base, err := files.ReadCheckpoint()
	if err != nil {
		return nil, nil, err
	}
	encoded, patchErr := files.ReadCheckpointPatch()
	if patchErr == nil {
		content, patchErr = patch.Apply(base, encoded)
	}
	switch {
	case patchErr == nil:
		return content, nil, nil
	case errors.Is(patchErr, fs.ErrNotExist), errors.Is(patchErr, patch.ErrOtherBase):
		return base, nil, nil
	}
	return base, patchErr, nil
}
