package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/localnet/cluster"
)

const maxGeneratorThreads = 8

// generatorPool is the coordinator's end of the links to all generators.
type generatorPool struct {
	links []*link
	// spools is indexed like links. Each ends after its generator's final update, or its failure.
	spools  []*spool
	readers sync.WaitGroup
	// fail ends the run.
	fail      context.CancelCauseFunc
	processes sync.WaitGroup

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
	p.latest = make([]*update, processCount)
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
		queue := newSpool(maxSpoolMemoryBytes)
		p.spools = append(p.spools, queue)
		p.readers.Go(func() {
			defer queue.endInput()
			if err := p.readUpdates(generator, queue, index); err != nil {
				p.fail(fmt.Errorf("generator %d at %s: %w", index, generator.RemoteAddr(), err))
			}
		})
	}
	return nil
}

func (p *generatorPool) readUpdates(generator *link, queue *spool, index int) error {
	for {
		received, part, err := generator.readUpdate()
		if err != nil {
			return err
		}
		if err := queue.addPart(part); err != nil {
			return err
		}
		p.mutex.Lock()
		p.latest[index] = &received
		p.mutex.Unlock()
		if received.IsFinal {
			return nil
		}
	}
}

// stop ends the generators and removes their spools.
func (p *generatorPool) stop() (err error) {
	p.fail(nil)
	p.processes.Wait()
	p.readers.Wait()
	for _, queue := range p.spools {
		err = errors.Join(err, queue.removeFile())
	}
	return err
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

// The remaining methods require isConnected.

// getSettledBatch returns the highest batch that any generator has seen.
func (p *generatorPool) getSettledBatch() (batch uint64) {
	for _, latest := range p.getUpdates() {
		batch = max(batch, latest.SettledBatch)
	}
	return batch
}

// getCompleteBatch returns the batch through which every generator's history has arrived.
func (p *generatorPool) getCompleteBatch() uint64 {
	return slices.MinFunc(p.getUpdates(), func(a, b *update) int { return cmp.Compare(a.CompleteThrough, b.CompleteThrough) }).CompleteThrough
}

func (p *generatorPool) isDrained() bool {
	return !slices.ContainsFunc(p.getUpdates(), func(latest *update) bool { return !latest.IsDrained })
}

func (p *generatorPool) getUsage() (total cluster.Usage) {
	for _, latest := range p.getUpdates() {
		total = total.Merge(latest.Usage)
	}
	return total
}
