package governance

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	directoryName   = "governance"
	fileName        = "amendments"
	writeRetryDelay = 5 * time.Second
)

// store writes one file at a time.
type store struct {
	environment node.Environment
	root        storage.FS
	storedCount int
	isBusy      bool
}

// load passes the stored amendments to add, also those of an earlier file that was unreadable. listConfirmed returns their union.
func (s *store) load(add func([]protocol.LiveAmendment) error, listConfirmed func() []protocol.LiveAmendment) error {
	merge := func(content []byte) error {
		stored, err := decodeUpdate(content, len(content))
		if err != nil {
			return err
		}
		return add(stored.amendments)
	}
	return s.loadFile(fileName, merge, func() []byte {
		confirmed := listConfirmed()
		return update{len(confirmed), confirmed}.encode()
	})
}

func (s *store) loadFile(name string, merge func(content []byte) error, encode func() []byte) error {
	directory, err := s.root.OpenSub(directoryName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return storage.LoadFile(directory, name, merge, encode)
}

func (s *store) writeIfChanged(amendments []protocol.LiveAmendment) {
	if s.storedCount != len(amendments) {
		s.startWrite(fileName, update{len(amendments), amendments}.encode, func() { s.storedCount = len(amendments) })
	}
}

// startWrite does nothing during another write, or shortly after a failed one. It calls encode at once.
func (s *store) startWrite(name string, encode func() []byte, onStored func()) {
	if s.isBusy {
		return
	}
	s.isBusy = true
	content := encode()
	var err error
	s.environment.Run(func() { err = s.writeFile(name, content) }, func() {
		if err == nil {
			s.isBusy = false
			onStored()
			return
		}
		s.environment.Logger().Warn("storing the live amendments failed", "file", name, "error", err)
		s.environment.After(writeRetryDelay, func() { s.isBusy = false })
	})
}

func (s *store) writeFile(name string, content []byte) error {
	directory, err := s.root.Sub(directoryName)
	if err != nil {
		return err
	}
	return storage.WriteFile(directory, name, content)
}

// ReadStored returns the unverified amendments in a node's files, including those that only a retained file adds.
// It skips a corrupt file, as the node would.
func ReadStored(root storage.FS) (amendments []protocol.LiveAmendment, err error) {
	directory, err := root.OpenSub(directoryName)
	var names []string
	if err == nil {
		names, err = directory.List()
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, name := range append([]string{fileName}, storage.SelectRetainedNames(names, fileName)...) {
		stored, err := readAmendmentFile(directory, name)
		if err != nil {
			return nil, err
		}
		// A recovery may have voided those of a retained file.
		if count := len(amendments); len(stored) > count && slices.EqualFunc(amendments, stored[:count], func(a, b protocol.LiveAmendment) bool { return a.HasSameContent(&b) }) {
			amendments = append(amendments, stored[count:]...)
		}
	}
	return amendments, nil
}

// readAmendmentFile returns nil for a missing or corrupt file.
func readAmendmentFile(directory storage.FS, name string) ([]protocol.LiveAmendment, error) {
	var stored update
	content, err := storage.ReadFile(directory, name)
	if err == nil {
		stored, err = decodeUpdate(content, len(content))
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, storage.ErrCorrupt) {
		return nil, nil
	}
	return stored.amendments, err
}

// AdoptStored makes network adopt the result of ReadStored for a stopped node.
func AdoptStored(network *protocol.Network, root storage.FS) error {
	amendments, err := ReadStored(root)
	for i := 0; i < len(amendments) && err == nil; i++ {
		err = network.Adopt(&amendments[i])
	}
	return err
}

// WriteStored replaces the amendments in a stopped node's files.
func WriteStored(root storage.FS, confirmed []protocol.LiveAmendment) error {
	return (&store{root: root}).writeFile(fileName, update{len(confirmed), confirmed}.encode())
}
