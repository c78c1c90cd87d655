package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	// RangeHedgeDelay is the hedge delay for a few small requests, and objectHedgeDelay that for a whole object.
	RangeHedgeDelay  = 400 * time.Millisecond
	objectHedgeDelay = 3 * time.Second
	// surveyTimeout is how long a Survey waits for the other stores after the first answer.
	surveyTimeout = 5 * time.Second
	// maxConcurrentRequests bounds the tasks of one RunRequests.
	maxConcurrentRequests = 256
)

// Group reads from stores that each should hold a copy of every object. It is safe for concurrent use.
type Group struct {
	Stores []Store
	// OnFault, if not nil, receives the failures that another store has made up for, on any goroutine.
	OnFault func(error)
	// RequiresEveryStore makes a Survey fail unless every store answers.
	RequiresEveryStore bool
	// IsSequential makes one request at a time, on the calling goroutine, so that a simulation is deterministic.
	IsSequential bool

	// preferredStore is the index of the store that answered last.
	preferredStore atomic.Int32
}

func (g *Group) reportFault(err error) {
	if err != nil && g.OnFault != nil {
		g.OnFault(err)
	}
}

// RunRequests calls run for each index below count, concurrently, and waits for all of them.
func (g *Group) RunRequests(count int, run func(index int)) {
	if g.IsSequential {
		parallel.Run(count, 1, run)
	} else {
		parallel.Run(count, maxConcurrentRequests, run)
	}
}

type answer[T any] struct {
	store int
	value T
	err   error
}

// startRead sends the result of read to answers, which must have room for it.
func startRead[T any](g *Group, store int, read func(store int) (T, error), answers chan<- answer[T]) {
	run := func() {
		value, err := read(store)
		answers <- answer[T]{store, value, err}
	}
	if g.IsSequential {
		run()
	} else {
		go run()
	}
}

// ReadFirst returns the first successful result of read, which concerns the object name. It also tries the next store
// whenever one fails or has taken hedgeDelay. The error wraps fs.ErrNotExist only if that of every store does.
func ReadFirst[T any](g *Group, name string, hedgeDelay time.Duration, read func(store int) (T, error)) (T, error) {
	answers, failures := make(chan answer[T], len(g.Stores)), []error(nil)
	firstStore, startedCount, isMissing := int(g.preferredStore.Load()), 0, true
	for len(failures) < len(g.Stores) {
		var hedge <-chan time.Time
		if startedCount < len(g.Stores) {
			startRead(g, (firstStore+startedCount)%len(g.Stores), read, answers)
			startedCount++
			hedge = time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case got := <-answers:
			if got.err == nil {
				g.preferredStore.Store(int32(got.store))
				g.reportFault(errors.Join(failures...))
				return got.value, nil
			}
			isMissing = isMissing && errors.Is(got.err, fs.ErrNotExist)
			failures = append(failures, describeFailure(name, g.Stores[got.store], got.err))
		}
	}
	var zero T
	if isMissing {
		return zero, missingObjectError(name)
	}
	return zero, errors.Join(failures...)
}

func describeFailure(name string, store Store, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is missing in %s", name, store)
	}
	return fmt.Errorf("%s in %s: %w", name, store, err)
}

type missingObjectError string

func (e missingObjectError) Error() string { return "no store has " + string(e) }

func (missingObjectError) Unwrap() error { return fs.ErrNotExist }

// ReadValid returns what decode makes of the first copy of name that it accepts. Calls of decode may overlap, and outlast ReadValid.
func ReadValid[T any](g *Group, name string, decode func(content []byte) (T, error)) (T, error) {
	return ReadFirst(g, name, objectHedgeDelay, func(store int) (decoded T, err error) {
		content, err := g.Stores[store].Get(name)
		if err != nil {
			return decoded, err
		}
		return decode(content)
	})
}

// Survey returns the results of read for the stores that answer, which must be at least one.
func Survey[T any](g *Group, read func(store Store) (T, error)) (values []T, err error) {
	answers, failures := make(chan answer[T], len(g.Stores)), make([]error, len(g.Stores))
	for index, store := range g.Stores {
		failures[index] = fmt.Errorf("%s is %v slower than another store: %w", store, surveyTimeout, storage.ErrUnavailable)
		startRead(g, index, func(int) (T, error) { return read(store) }, answers)
	}
	var timeout <-chan time.Time
	for pendingCount := len(g.Stores); pendingCount > 0; pendingCount-- {
		select {
		case <-timeout:
			pendingCount = 0
		case got := <-answers:
			failures[got.store] = got.err
			if got.err == nil {
				values = append(values, got.value)
			}
			if len(values) == 1 && timeout == nil && !g.RequiresEveryStore {
				timeout = time.After(surveyTimeout)
			}
		}
	}
	if err := errors.Join(failures...); err != nil && (len(values) == 0 || g.RequiresEveryStore) {
		return nil, err
	}
	g.reportFault(errors.Join(failures...))
	return values, nil
}

// List returns the sorted base names that a Survey finds in directory.
func (g *Group) List(directory string) ([]string, error) {
	lists, err := Survey(g, func(store Store) ([]string, error) {
		names, err := store.List(directory)
		if err != nil {
			return nil, fmt.Errorf("list %s in %s: %w", directory, store, err)
		}
		return names, nil
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...)))), err
}
