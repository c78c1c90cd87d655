// Package memorystore is an objectstore.Store in memory, with injected faults.
package memorystore

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"
)

// Fault is how a Store fails.
type Fault int

// The faults.
const (
	NoFault Fault = iota
	// Unreachable fails every call.
	Unreachable
	// Full fails every Put.
	Full
	// LosesWrites and CorruptsWrites report success for every Put.
	LosesWrites
	CorruptsWrites
	FaultCount
)

// Store implements objectstore.Store. The zero value is empty.
type Store struct {
	// OnRead, if set, is called before each read, possibly concurrently. An error fails the read.
	OnRead func(name string) error

	mutex   sync.Mutex
	fault   Fault
	objects map[string][]byte
}

func (*Store) String() string { return "memory" }

// SetFault makes later calls fail as fault says.
func (s *Store) SetFault(fault Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fault = fault
}

// GetFault returns the argument of the last SetFault.
func (s *Store) GetFault() Fault {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fault
}

// Put implements objectstore.Store.
func (s *Store) Put(name string, content []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.objects == nil {
		s.objects = map[string][]byte{}
	}
	switch s.fault {
	case Unreachable:
		return syscall.ECONNREFUSED
	case Full:
		return syscall.ENOSPC
	case CorruptsWrites:
		s.objects[name] = invertByte(content, len(content)/2)
	case NoFault:
		s.objects[name] = slices.Clone(content)
	}
	return nil
}

func invertByte(content []byte, offset int) []byte {
	if content = slices.Clone(content); len(content) > 0 {
		content[offset%len(content)] ^= 0xFF
	}
	return content
}

// Get implements objectstore.Store.
func (s *Store) Get(name string) ([]byte, error) {
	if s.OnRead != nil {
		if err := s.OnRead(name); err != nil {
			return nil, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content, exists := s.objects[name]
	if s.fault == Unreachable {
		return nil, syscall.ECONNREFUSED
	} else if !exists {
		return nil, fs.ErrNotExist
	}
	return content, nil
}

// GetRange implements objectstore.Store.
func (s *Store) GetRange(name string, offset, length int64) ([]byte, error) {
	content, err := s.Get(name)
	size := int64(len(content))
	return content[min(offset, size):min(offset+length, size)], err
}

// List implements objectstore.Store.
func (s *Store) List(directory string) (names []string, err error) {
	if _, err := s.Get(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range s.ListAll() {
		if path.Dir(name) == directory {
			names = append(names, path.Base(name))
		}
	}
	return names, nil
}

// ListAll returns the sorted names of all objects, whatever the fault.
func (s *Store) ListAll() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.objects))
}

// Corrupt inverts the byte of an existing object at offset modulo its length.
func (s *Store) Corrupt(name string, offset int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects[name] = invertByte(s.objects[name], offset)
}

// Remove deletes an object.
func (s *Store) Remove(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.objects, name)
}
