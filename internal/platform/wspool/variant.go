package wspool

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// variant selects an experiment. Each lasts 4 s, from 3 s after the first envelope.
var variant atomic.Int32

// StartVariants does nothing without KIWARA_VARIANTS.
var StartVariants = sync.OnceFunc(func() {
	if os.Getenv("KIWARA_VARIANTS") == "" {
		return
	}
	go func() {
		time.Sleep(3 * time.Second)
		for range time.Tick(4 * time.Second) {
			variant.Store((variant.Load() + 1) % 4)
		}
	}()
})

func getTurnsPerWorker() int {
	if variant.Load() == 2 {
		return 96
	}
	return turnsPerWorker
}

func getEventsPerPoll() time.Duration {
	if variant.Load() == 2 {
		return 256
	}
	return eventsPerPoll
}
