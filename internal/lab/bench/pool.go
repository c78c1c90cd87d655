package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/localnet/cluster"
)

const (
	maxGeneratorThreads = 8
	// segmentQueueLength bounds the decoded history that waits for the checker.
	segmentQueueLength = 256
)

// sourcedSegment is a part of the history of the generator at index source.
type sourcedSegment struct {
	*history.Segment
	source int
}

// generatorPool is the coordinator's end of the links to all generators.
type generatorPool struct {
	links []*link
	// segments is closed after every generator's final update, or its failure.
	segments chan sourcedSegment
	// fail ends the run.
	fail      context.CancelCauseFunc
	processes sync.WaitGroup
	// settledBatch is the highest batch that generator 0, which watches every batch, has seen.
	settledBatch atomic.Uint64

	mutex sync.Mutex
	// latest has each generator's latest update, or nil before its first.
	latest []*update
}

// spawnGenerators starts count local generator processes, which end with ctx.
func (p *generatorPool) spawnGenerators(ctx context.Context, executable, address string, count int) {
	threadLimit := fmt.Sprintf("GOMAXPROCS=%d", min(runtime.GOMAXPROCS(0), maxGeneratorThreads))
	for range count {
		p.processes.Go(func() {
			command := exec.CommandContext(ctx, executable, "bench", "--join", address)
			command.Env = append(os.Environ(), threadLimit)
			if output, err := command.CombinedOutput(); err != nil {
				p.fail(fmt.Errorf("a generator process failed (%w): %.4000s", err, bytes.TrimSpace(output)))
			}
		})
	}
}

// acceptGenerators gives task to the first task.Count generators that connect,
// and reads their updates in the background until ctx is done.
func (p *generatorPool) acceptGenerators(ctx context.Context, listener net.Listener, task assignment) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	processCount := task.Count + countDisruptorProcesses(task.Workload)
	p.segments, p.latest = make(chan sourcedSegment, segmentQueueLength), make([]*update, processCount)
	var readers sync.WaitGroup
	for index := range processCount {
		connection, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("%d of %d generators joined: %w", index, processCount, errors.Join(context.Cause(ctx), err))
		}
		generator := newLink(connection)
		context.AfterFunc(ctx, func() { generator.Close() })
		p.links, task.Index = append(p.links, generator), index
		if err := generator.Encode(task); err != nil {
			return fmt.Errorf("assign generator %d: %w", index, err)
		}
		readers.Go(func() {
			if err := p.readUpdates(ctx, generator, index); err != nil {
				p.fail(fmt.Errorf("generator %d at %s: %w", index, generator.RemoteAddr(), err))
			}
		})
	}
	go func() {
		readers.Wait()
		close(p.segments)
	}()
	return nil
}

func (p *generatorPool) readUpdates(ctx context.Context, generator *link, index int) error {
	for isFinal := false; !isFinal; {
		var received update
		if err := generator.Decode(&received); err != nil {
			return err
		}
		if received.Error != "" {
			return errors.New(received.Error)
		}
		segment, err := history.DecodeSegment(received.History)
		if err != nil {
			return err
		}
		if index == 0 {
			p.observeSettlements(segment.Settlements)
		}
		select {
		case <-ctx.Done():
			return nil
		case p.segments <- sourcedSegment{segment, index}:
		}
		p.mutex.Lock()
		p.latest[index], isFinal = &received, received.IsFinal
		p.mutex.Unlock()
	}
	return nil
}

func (p *generatorPool) observeSettlements(settlements []history.Settlement) {
	for i := range settlements {
		if batch := settlements[i].Batch; batch > p.settledBatch.Load() {
			p.settledBatch.Store(batch)
		}
	}
}

func (p *generatorPool) sendCommand(message command) error {
	for index, generator := range p.links {
		if err := generator.Encode(message); err != nil {
			return fmt.Errorf("generator %d: %w", index, err)
		}
	}
	return nil
}

func (p *generatorPool) getUpdates() []*update {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.latest)
}

func (p *generatorPool) isConnected() bool { return !slices.Contains(p.getUpdates(), nil) }

// isDrained and getUsage require isConnected.
func (p *generatorPool) isDrained() bool {
	return !slices.ContainsFunc(p.getUpdates(), func(latest *update) bool { return !latest.IsDrained })
}

func (p *generatorPool) getUsage() (total cluster.Usage) {
	for _, latest := range p.getUpdates() {
		total = total.Merge(latest.Usage)
	}
	return total
}
