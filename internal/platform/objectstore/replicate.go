package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"kiwara.example/kiwara/internal/platform/storage"
)

// ErrNoSource is wrapped by the error of Object.Replicate if the store needs a copy and Build failed.
var ErrNoSource = errors.New("no intact copy is available to upload")

// ErrConflict is wrapped by an error of Object.Verify for a copy that is authentic and contradicts another. Replicate keeps such a copy, and fails.
var ErrConflict = errors.New("two authentic copies differ")

// Object is content that several nodes may upload under one name. Their bytes may differ, and any
// copy that passes Verify is as good as another. An Object is safe for concurrent use.
type Object struct {
	Name   string
	Build  func() ([]byte, error)
	Verify func(content []byte) error
	// CheckUpload, if not nil, returns an error if the verified content must not be written to store.
	CheckUpload func(store Store, content []byte) error
	// OnCorrupt receives the error of each stored copy that fails Verify.
	OnCorrupt func(error)

	// mutex serializes Build and Verify, so that concurrent uploads share their work.
	mutex sync.Mutex
	// verified is the first content that passed Verify.
	verified atomic.Pointer[[]byte]
}

// Replicate returns nil once it has read a valid copy of o from store. It first uploads one if
// the copy is missing or invalid, and never uploads content that has not passed Verify.
func (o *Object) Replicate(store Store) error {
	isValid, err := o.checkCopy(store)
	if !isValid && err == nil {
		err = o.upload(store)
	}
	if err != nil {
		return fmt.Errorf("%s in %s: %w", o.Name, store, err)
	}
	return nil
}

func (o *Object) upload(store Store) error {
	content, err := o.GetVerifiedContent()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoSource, err)
	}
	if o.CheckUpload != nil {
		if err := o.CheckUpload(store, content); err != nil {
			return err
		}
	}
	if err := store.Put(o.Name, content); err != nil {
		return err
	}
	isValid, err := o.checkCopy(store)
	if !isValid && err == nil {
		return errors.New("the uploaded object is missing or corrupt when read back")
	}
	return err
}

// checkCopy returns an error only if store does not say what it holds, or Verify cannot access its own data or finds a conflict.
func (o *Object) checkCopy(store Store) (isValid bool, err error) {
	content, err := store.Get(o.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if verified := o.verified.Load(); verified != nil && bytes.Equal(content, *verified) {
		return true, nil
	}
	if err := o.Verify(content); storage.IsUnavailable(err) || errors.Is(err, ErrConflict) {
		return false, err
	} else if err != nil {
		o.OnCorrupt(fmt.Errorf("%s in %s: %w", o.Name, store, err))
		return false, nil
	}
	o.verified.CompareAndSwap(nil, &content)
	return true, nil
}

// GetVerifiedContent returns a copy that has passed Verify, which it builds if there is none yet.
func (o *Object) GetVerifiedContent() ([]byte, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if verified := o.verified.Load(); verified != nil {
		return *verified, nil
	}
	content, err := o.Build()
	if err == nil {
		err = o.Verify(content)
	}
	if err != nil {
		return nil, err
	}
	o.verified.Store(&content)
	return content, nil
}

// ReleaseContent frees the verified copy. It never blocks.
func (o *Object) ReleaseContent() { o.verified.Store(nil) }

// CheckIndependence returns an error if two of stores are one store under two names. It overwrites probeName in each.
func CheckIndependence(stores []Store, probeName string) error {
	for index, store := range stores {
		if err := store.Put(probeName, fmt.Append(nil, index)); err != nil {
			return fmt.Errorf("%s in %s: %w", probeName, store, err)
		}
	}
	for index, store := range stores {
		if content, err := store.Get(probeName); err != nil {
			return fmt.Errorf("%s in %s: %w", probeName, store, err)
		} else if string(content) != fmt.Sprint(index) {
			return fmt.Errorf("%s is not an independent store: it returns what was written to another", store)
		}
	}
	return nil
}
