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
	"kiwara.example/kiwara/internal/platform/affinity"
)

const (
	maxGeneratorThreads = 8
	// maxRequestedParts bounds the parts of one generator's history that are in transit or await decoding.
	maxRequestedParts = 4
)

// generatorPool is the coordinator's end of the links to all generators.
type generatorPool struct {
	links []*link
	// histories is indexed like links.
	histories []*historyStream
	readers   sync.WaitGroup
	// fail ends the run.
	fail      context.CancelCauseFunc
	processes sync.WaitGroup

	mutex sync.Mutex
	// latest has each generator's latest update, or nil before its first.
	latest []*update
}

// spawnGenerators starts count local generator processes, which end with ctx.
func (p *generatorPool) spawnGenerators(ctx context.Context, executable, address string, count int, cpus affinity.CPUs) {
	threadLimit := fmt.Sprintf("GOMAXPROCS=%d", min(cmp.Or(len(cpus), runtime.GOMAXPROCS(0)), maxGeneratorThreads))
	for range count {
		p.processes.Go(func() {
			command := exec.CommandContext(ctx, executable, "bench", "--join", address)
			command.Env = append(os.Environ(), threadLimit)
			var output bytes.Buffer
			command.Stdout, command.Stderr = &output, &output
			err := cpus.StartCommand(command)
			if err == nil {
				err = command.Wait()
			}
			if err != nil {
				p.fail(fmt.Errorf("a generator process failed (%w): %.4000s", err, bytes.TrimSpace(output.Bytes())))
			}
		})
	}
}

// acceptGenerators gives task to the first task.Count generators that connect,
// and reads their updates in the background until ctx is done.
func (p *generatorPool) acceptGenerators(ctx context.Context, listener net.Listener, task assignment) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	processCount := task.countProcesses()
	p.latest = make([]*update, processCount)
	for index := range processCount {
		connection, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("%d of %d generators joined: %w", index, processCount, errors.Join(context.Cause(ctx), err))
		}
		generator := newLink(connection)
		context.AfterFunc(ctx, func() { generator.Close() })
		p.links, task.Index = append(p.links, generator), index
		if err := generator.writeMessage(task); err != nil {
			return fmt.Errorf("assign generator %d: %w", index, err)
		}
		stream := &historyStream{generator: generator, parts: make(chan historyPart, maxRequestedParts)}
		p.histories = append(p.histories, stream)
		p.readers.Go(func() {
			defer close(stream.parts)
			defer generator.Close()
			if err := p.readMessages(generator, stream.parts, index); err != nil {
				p.fail(fmt.Errorf("generator %d at %s: %w", index, generator.RemoteAddr(), err))
			}
		})
	}
	return nil
}

func (p *generatorPool) readMessages(generator *link, parts chan<- historyPart, index int) error {
	for {
		var message generatorMessage
		if err := generator.Decode(&message); err != nil {
			return err
		}
		switch {
		case message.Update != nil:
			p.mutex.Lock()
			p.latest[index] = message.Update
			p.mutex.Unlock()
		case message.Part != nil && len(parts) < cap(parts):
			part, err := generator.readPart(message.Part)
			if err != nil {
				return err
			}
			parts <- part
		case message.IsLast:
			return nil
		default:
			return errors.New(cmp.Or(message.Error, "a part of the history was not requested"))
		}
	}
}

// historyStream is the history of one generator, in order.
type historyStream struct {
	generator *link
	// parts is closed after the last part, or the generator's failure.
	parts        chan historyPart
	requestCount int
}

// takePart waits for the next part. isFound is false after the last one.
func (s *historyStream) takePart() (part historyPart, isFound bool) {
	for ; s.requestCount < maxRequestedParts; s.requestCount++ {
		_ = s.generator.writeMessage(commandSendPart) // The link's reader reports a failure.
	}
	s.requestCount--
	part, isFound = <-s.parts
	return part, isFound
}

func (p *generatorPool) stop() {
	p.fail(nil)
	p.processes.Wait()
	p.readers.Wait()
}

func (p *generatorPool) sendCommand(message command) error {
	for index, generator := range p.links {
		if err := generator.writeMessage(message); err != nil {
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

// getCompleteBatch returns the batch through which every generator's history has been spooled.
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
