package store

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"strconv"
	"strings"

	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	contentExtension     = "snapshot"
	certificateExtension = "certificate"
	checkpointName       = "checkpoint"
	patchName            = "checkpoint.patch"
	suspendedName        = "checkpoint.suspended"
	evidenceName         = "evidence"
	divergedResultName   = "diverged-result"
)

// Snapshots holds the snapshot files. A snapshot is stable, and may be restored,
// once its certificate is stored. The methods block, and may run on any
// goroutine; those that write must not overlap each other.
type Snapshots struct {
	directory storage.FS
}

// OpenSnapshots opens the snapshot files in root, without reading any.
func OpenSnapshots(root storage.FS) (*Snapshots, error) {
	directory, err := root.Sub(snapshotDirectory)
	if err != nil {
		return nil, fmt.Errorf("open the snapshot directory: %w", err)
	}
	return &Snapshots{directory}, nil
}

func formatSnapshotName(batch uint64, extension string) string {
	return fmt.Sprintf("%020d.%s", batch, extension)
}

func parseSnapshotName(name string) (batch uint64, extension string, isValid bool) {
	digits, extension, _ := strings.Cut(name, ".")
	batch, err := strconv.ParseUint(digits, 10, 64)
	return batch, extension, err == nil
}

// WriteContent stores the state after batch.
func (s *Snapshots) WriteContent(batch uint64, parts iter.Seq[[]byte]) error {
	return storage.WriteFileFrom(s.directory, formatSnapshotName(batch, contentExtension), parts)
}

// WriteCertificate makes the snapshot of batch stable.
func (s *Snapshots) WriteCertificate(batch uint64, certificate []byte) error {
	return storage.WriteFile(s.directory, formatSnapshotName(batch, certificateExtension), certificate)
}

// ListStable returns the batches of the stable snapshots, newest first.
func (s *Snapshots) ListStable() ([]uint64, error) {
	names, err := s.directory.List()
	var batches []uint64
	for _, name := range slices.Backward(names) {
		if batch, extension, isValid := parseSnapshotName(name); isValid && extension == certificateExtension {
			batches = append(batches, batch)
		}
	}
	return batches, err
}

// ReadCertificate returns the certificate of the stable snapshot of batch.
func (s *Snapshots) ReadCertificate(batch uint64) ([]byte, error) {
	return storage.ReadFile(s.directory, formatSnapshotName(batch, certificateExtension))
}

// ReadStable returns the stable snapshot of batch.
func (s *Snapshots) ReadStable(batch uint64) (content, certificate []byte, err error) {
	if certificate, err = s.ReadCertificate(batch); err != nil {
		return nil, nil, err
	}
	content, err = storage.ReadFile(s.directory, formatSnapshotName(batch, contentExtension))
	return content, certificate, err
}

// ReadRange fills buffer from offset in the content of batch. It verifies no checksum.
func (s *Snapshots) ReadRange(batch uint64, offset int, buffer []byte) error {
	file, err := s.directory.Open(formatSnapshotName(batch, contentExtension))
	if err != nil {
		return err
	}
	_, err = file.ReadAt(buffer, int64(offset))
	return errors.Join(err, file.Close())
}

// RemoveIf removes the snapshots, stable or not, whose batch satisfies isObsolete.
func (s *Snapshots) RemoveIf(isObsolete func(batch uint64) bool) error {
	names, err := s.directory.List()
	for _, name := range names {
		if batch, _, isValid := parseSnapshotName(name); isValid && isObsolete(batch) {
			err = errors.Join(err, s.directory.Remove(name))
		}
	}
	return err
}

// WriteCheckpoint replaces the checkpoint, an uncertified snapshot.
func (s *Snapshots) WriteCheckpoint(parts iter.Seq[[]byte]) error {
	return storage.ExchangeFile(s.directory, checkpointName, parts)
}

// ReadCheckpoint returns the checkpoint. The error wraps fs.ErrNotExist if there is none.
func (s *Snapshots) ReadCheckpoint() ([]byte, error) {
	return storage.ReadFile(s.directory, checkpointName)
}

// WriteCheckpointPatch replaces the patch that turns the checkpoint into a later one.
func (s *Snapshots) WriteCheckpointPatch(parts iter.Seq[[]byte]) error {
	return storage.ExchangeFile(s.directory, patchName, parts)
}

// ReadCheckpointPatch returns that patch, which may belong to an earlier checkpoint.
func (s *Snapshots) ReadCheckpointPatch() ([]byte, error) {
	return storage.ReadFile(s.directory, patchName)
}

// SuspendCheckpoint hides the checkpoint from ReadCheckpoint until ResumeCheckpoint.
func (s *Snapshots) SuspendCheckpoint() error {
	return errors.Join(s.directory.Rename(checkpointName, suspendedName), s.directory.Sync())
}

// ResumeCheckpoint reverses SuspendCheckpoint.
func (s *Snapshots) ResumeCheckpoint() error {
	return errors.Join(s.directory.Rename(suspendedName, checkpointName), s.directory.Sync())
}

// RemoveCheckpoint durably removes the checkpoint and its patch, if there are any.
func (s *Snapshots) RemoveCheckpoint() error {
	for _, name := range []string{checkpointName, patchName} {
		if err := s.directory.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.directory.Sync()
}

// WriteEvidence replaces the evidence file, which is never pruned.
func (s *Snapshots) WriteEvidence(content []byte) error {
	return storage.WriteFile(s.directory, evidenceName, content)
}

// ReadEvidence returns the evidence file. The error wraps fs.ErrNotExist if there is none.
func (s *Snapshots) ReadEvidence() ([]byte, error) {
	return storage.ReadFile(s.directory, evidenceName)
}

// MergeEvidence passes the evidence file, and each earlier one that was unreadable, to merge. encode returns their union.
func (s *Snapshots) MergeEvidence(merge func(content []byte) error, encode func() []byte) error {
	return storage.LoadFile(s.directory, evidenceName, merge, encode)
}

// WriteDivergedResult stores a result that a quorum contradicted.
func (s *Snapshots) WriteDivergedResult(content []byte) error {
	return storage.WriteFile(s.directory, divergedResultName, content)
}

// ReadDivergedResult returns that result. The error wraps fs.ErrNotExist if there is none.
func (s *Snapshots) ReadDivergedResult() ([]byte, error) {
	return storage.ReadFile(s.directory, divergedResultName)
}
