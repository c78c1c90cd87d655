package snapshot

import (
	"errors"
	"io/fs"
	"slices"

	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/patch"
)

// checkpointWriter stores each checkpoint either whole, or as a patch of the last whole one. Its calls must not overlap.
type checkpointWriter struct {
	files  *store.Snapshots
	series patch.Series
}

// writeCheckpoint blocks.
func (w *checkpointWriter) writeCheckpoint(state *Capture) error {
	encoded, isPatch := w.series.EncodeNext(state.encodeSections)
	parts := storage.Pace(slices.Chunk(encoded, snapshotPartBytes))
	if isPatch {
		return w.files.WriteCheckpointPatch(parts)
	}
	err := w.files.WriteCheckpoint(parts)
	if err != nil {
		w.series.DiscardBase()
	}
	return err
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
