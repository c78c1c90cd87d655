package bench

import (
	"context"
	"fmt"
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
	updateInterval = 100 * time.Millisecond
	// maxQueuedUpdates lets the link to the coordinator fall a minute behind the load.
	maxQueuedUpdates  = 600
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
		_ = coordinator.Encode(update{Error: err.Error()}) // The link may be what failed.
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

func runAssignment(ctx context.Context, coordinator *link) error {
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
	commands := make(chan command, commandStop)
	go func() { cancel(readCommands(coordinator, commands)) }()

	memory.ReserveHeap(task.computeHeapBytes())
	generator, err := connectTraders(ctx, loadgen.Options{
		Workload: task.Workload, Network: network, Index: task.Index, Count: task.Count, RecordHistory: true,
	})
	if err != nil {
		return err
	}
	defer generator.Close()
	first, err := takeUpdate(generator, update{})
	if err != nil {
		return err
	}
	if err := coordinator.writeUpdate(first); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-commands:
		return sendLoad(ctx, coordinator, generator, task, commands)
	}
}

// loadSource is a *loadgen.Generator or a *loadgen.Disruptors.
type loadSource interface {
	Start(loadgen.Clock)
	IsDrained() bool
	GetSettledBatch() uint64
	TakeHistory() (loadgen.History, error)
	Close()
}

func connectTraders(ctx context.Context, options loadgen.Options) (loadSource, error) {
	if options.Index == options.Count {
		return loadgen.ConnectDisruptors(ctx, options)
	}
	return loadgen.Connect(ctx, options)
}

func (a *assignment) computeHeapBytes() int64 {
	if a.IsRemote {
		return generatorHeapModel.computeDedicatedBytes(a.Workload)
	}
	return generatorHeapModel.computeReservedBytes(a.Workload, a.Count)
}

// readCommands forwards commandStart and commandStop, and returns when the link fails.
func readCommands(coordinator *link, commands chan<- command) error {
	for expected := commandStart; ; expected++ {
		var received command
		if err := coordinator.Decode(&received); err != nil {
			return fmt.Errorf("the coordinator disconnected: %w", err)
		}
		if received != expected || received > commandStop {
			return fmt.Errorf("the coordinator sent command %d out of order", received)
		}
		commands <- received
	}
}

// sendLoad runs generator and streams its history until the next command.
func sendLoad(ctx context.Context, coordinator *link, generator loadSource, task assignment, commands <-chan command) error {
	clock := loadgen.Clock{Start: time.Now()}
	generator.Start(clock)
	profile := make(chan []byte, 1)
	go func() {
		if task.IsProfiled {
			profile <- profileThisProcess(ctx, clock, task.Workload)
		}
		close(profile)
	}()
	queued := make(chan queuedUpdate, maxQueuedUpdates)
	tasks, tasksContext := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		for next := range queued {
			if err := coordinator.writeUpdate(next); err != nil {
				return err
			}
		}
		return nil
	})
	tasks.Go(func() error {
		defer close(queued)
		return queueUpdates(tasksContext, generator, commands, profile, queued)
	})
	return tasks.Wait()
}

// queueUpdates returns after the final update, which follows the next command.
func queueUpdates(ctx context.Context, generator loadSource, commands <-chan command, profile <-chan []byte, queued chan<- queuedUpdate) error {
	var message update
	for ticks := time.Tick(updateInterval); !message.IsFinal; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticks:
		case <-commands:
			generator.Close()
			message = update{IsFinal: true, CPUProfile: <-profile}
		}
		next, err := takeUpdate(generator, message)
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case queued <- next:
		}
	}
	return nil
}

// takeUpdate adds the generator's state and history to message.
func takeUpdate(generator loadSource, message update) (queuedUpdate, error) {
	// IsDrained is read first, so that the history is complete if it is set.
	message.IsDrained, message.Usage = generator.IsDrained(), cluster.MeasureProcess(os.Getpid())
	message.SettledBatch = generator.GetSettledBatch()
	if disruptors, isDisruptive := generator.(*loadgen.Disruptors); isDisruptive {
		message.DisruptorEffects = disruptors.ListEffects()
	}
	taken, err := generator.TakeHistory()
	return queuedUpdate{message, taken}, err
}
