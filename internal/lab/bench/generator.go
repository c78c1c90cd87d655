package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/lab/loadgen"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	updateInterval    = 100 * time.Millisecond
	joinTimeout       = 5 * time.Minute
	joinRetryInterval = 250 * time.Millisecond
)

// RunGenerator sends the part of a load that the coordinator at address assigns
// to this process. It waits up to five minutes for the coordinator to listen.
func RunGenerator(ctx context.Context, address string) error {
	coordinator, err := dialCoordinator(ctx, address)
	if err != nil {
		return err
	}
	defer coordinator.Close()
	defer context.AfterFunc(ctx, func() { coordinator.Close() })()
	if err = runAssignment(ctx, coordinator); err != nil {
		_ = coordinator.writeMessage(generatorMessage{Error: err.Error()}) // The link may be what failed.
	}
	return err
}

func dialCoordinator(ctx context.Context, address string) (*link, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, fmt.Errorf("join the coordinator: %w", err)
	}
	for clock := (loadgen.Clock{Start: time.Now()}); ; {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return newLink(connection), nil
		}
		if clock.Elapsed() > joinTimeout || clock.SleepUntil(ctx, clock.Elapsed()+joinRetryInterval) != nil {
			return nil, fmt.Errorf("join the coordinator: %w", err)
		}
	}
}

func runAssignment(ctx context.Context, coordinator *link) (err error) {
	var task assignment
	if err := coordinator.Decode(&task); err != nil {
		return fmt.Errorf("read the assignment: %w", err)
	}
	if task.Version != linkVersion {
		return fmt.Errorf("the coordinator's link version is %d, expected %d", task.Version, linkVersion)
	}
	network, err := protocol.NewNetwork(task.Network)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	commands, partRequests := make(chan command, commandStop), make(chan struct{}, maxRequestedParts)
	go func() { cancel(readCommands(coordinator, commands, partRequests)) }()

	memory.ReserveHeap(task.computeHeapBytes())
	generator, err := connectTraders(ctx, loadgen.Options{
		Workload: task.Workload, Network: network, Index: task.Index, Count: task.Count, SubscriberPartCount: task.SubscriberPartCount,
	})
	if err != nil {
		return err
	}
	defer generator.Close()
	sender := historySender{coordinator, newSpool(task.computeSpoolMemoryBytes()), partRequests}
	defer func() { err = errors.Join(err, sender.spool.closeFiles()) }()
	if err := coordinator.writeMessage(generatorMessage{Update: readState(generator)}); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-commands:
	}
	if err := sendLoad(ctx, &sender, generator, task, commands); err != nil {
		return err
	}
	if err := coordinator.writeMessage(generatorMessage{IsLast: true}); err != nil {
		return err
	}
	// To close first would reset the link if a request is unread, and the coordinator could lose the last parts.
	<-ctx.Done()
	return nil
}

// loadSource is a *loadgen.Generator or a *loadgen.Disruptors.
type loadSource interface {
	Start(loadgen.Clock)
	IsDrained() bool
	GetSettledBatch() uint64
	TakeHistory() loadgen.History
	Close()
}

func connectTraders(ctx context.Context, options loadgen.Options) (loadSource, error) {
	if options.Index == options.Count+options.SubscriberPartCount {
		return loadgen.ConnectDisruptors(ctx, options)
	}
	return loadgen.Connect(ctx, options)
}

func (a *assignment) computeHeapBytes() int64 {
	if a.IsRemote {
		return generatorHeapModel.computeDedicatedBytes(a.Workload)
	}
	return generatorHeapModel.computeReservedBytes(a.Workload, a.Count+a.SubscriberPartCount)
}

// computeSpoolMemoryBytes divides the memory as if all generators were on this machine.
func (a *assignment) computeSpoolMemoryBytes() int64 {
	return int64(maxSpoolMemoryShare*readAvailableBytes()) / int64(a.Count+a.SubscriberPartCount)
}

// readCommands forwards commandStart, commandStop and each commandSendPart, and returns when the link fails.
func readCommands(coordinator *link, commands chan<- command, partRequests chan<- struct{}) error {
	for expected := commandStart; ; {
		var received command
		if err := coordinator.Decode(&received); err != nil {
			return fmt.Errorf("the coordinator disconnected: %w", err)
		}
		switch {
		case received == commandSendPart && len(partRequests) < cap(partRequests):
			partRequests <- struct{}{}
		case received == expected && received <= commandStop:
			commands <- received
			expected++
		default:
			return fmt.Errorf("the coordinator sent command %d out of order", received)
		}
	}
}

// historySender passes the spooled history to the coordinator.
type historySender struct {
	coordinator *link
	spool       *spool
	requests    <-chan struct{}
}

// sendParts answers each request with one part, until the spool has ended.
func (s *historySender) sendParts(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.requests:
			err = s.spool.consumePart(s.coordinator.writePart)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// sendLoad runs generator until the next command, and returns when its whole history has been sent.
func sendLoad(ctx context.Context, sender *historySender, generator loadSource, task assignment, commands <-chan command) error {
	clock := loadgen.Clock{Start: time.Now()}
	generator.Start(clock)
	profile := make(chan []byte, 1)
	go func() {
		if task.IsProfiled {
			profile <- profileThisProcess(ctx, clock, task.Workload)
		}
		close(profile)
	}()
	latest := make(chan *update, 1)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return sender.sendParts(ctx) })
	tasks.Go(func() error {
		for state := range latest {
			if err := sender.coordinator.writeMessage(generatorMessage{Update: state}); err != nil {
				return err
			}
		}
		return nil
	})
	tasks.Go(func() error {
		defer close(latest)
		defer sender.spool.endInput()
		return spoolHistory(ctx, generator, sender.spool, commands, profile, latest)
	})
	return tasks.Wait()
}

// spoolHistory never waits for the link: it replaces an unsent update in latest. It returns after the
// final update, which follows the next command.
func spoolHistory(ctx context.Context, generator loadSource, queue *spool, commands <-chan command, profile <-chan []byte, latest chan *update) error {
	for ticks, isFinal := time.Tick(updateInterval), false; !isFinal; {
		var cpuProfile []byte
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticks:
		case <-commands:
			generator.Close()
			isFinal, cpuProfile = true, <-profile
		}
		// The state is read first, so that the history is complete if IsDrained is set.
		state, taken := readState(generator), generator.TakeHistory()
		state.IsFinal, state.CPUProfile, state.CompleteThrough = isFinal, cpuProfile, taken.CompleteThrough
		if err := queue.addPart(taken); err != nil {
			return err
		}
		select {
		case <-latest:
		default:
		}
		latest <- state
	}
	return nil
}

func readState(generator loadSource) *update {
	state := &update{IsDrained: generator.IsDrained(), Usage: cluster.MeasureProcess(os.Getpid()), SettledBatch: generator.GetSettledBatch()}
	if traders, hasTraders := generator.(*loadgen.Generator); hasTraders {
		state.RefusedSubscriberCount = traders.CountRefusedSubscribers()
	}
	if disruptors, isDisruptive := generator.(*loadgen.Disruptors); isDisruptive {
		state.DisruptorEffects = disruptors.ListEffects()
	}
	return state
}
