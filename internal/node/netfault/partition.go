// Package netfault injects network faults into one process of a test network. It wraps sockets and
// the send function, so that protocol code has no branches for faults.
package netfault

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/rawsocket"
)

// Partition models a network that silently stops carrying a node's packets. While it is enabled,
// reads and writes on the wrapped connections block, and no close reaches the other side. As with
// TCP, a connection that outlasts the partition loses nothing. It is safe for concurrent use.
type Partition struct {
	metrics node.Metrics

	mutex sync.RWMutex
	// healed is nil while the partition is disabled. Disabling the partition closes it.
	healed chan struct{}
}

// NewPartition returns a disabled partition.
func NewPartition(metrics node.Metrics) *Partition { return &Partition{metrics: metrics} }

// SetEnabled starts or heals the partition.
func (p *Partition) SetEnabled(enabled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if enabled && p.healed == nil {
		p.healed = make(chan struct{})
	} else if !enabled && p.healed != nil {
		close(p.healed)
		p.healed = nil
	}
}

func (p *Partition) getHealedChannel() <-chan struct{} {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.healed
}

// WaitUntilHealed blocks while the partition is enabled.
func (p *Partition) WaitUntilHealed() {
	_ = p.waitUntilHealed(nil) // Nothing cancels the wait.
}

// waitUntilHealed returns net.ErrClosed if cancelled is closed first.
func (p *Partition) waitUntilHealed(cancelled <-chan struct{}) error {
	healed := p.getHealedChannel()
	if healed == nil {
		return nil
	}
	p.metrics.AddCounter("fault_blocked_operations", 1)
	select {
	case <-healed:
		return nil
	case <-cancelled:
		return net.ErrClosed
	}
}

// Dial is rawsocket.Dial behind the partition.
func (p *Partition) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if p.waitUntilHealed(ctx.Done()) != nil {
		return nil, ctx.Err()
	}
	return p.wrapConnection(rawsocket.Dial(ctx, network, address))
}

// WrapListener puts the connections that listener accepts behind the partition.
func (p *Partition) WrapListener(listener net.Listener) net.Listener {
	return &partitionedListener{listener, p}
}

func (p *Partition) wrapConnection(socket net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &partitionedConnection{Conn: socket, partition: p, closed: make(chan struct{})}, nil
}

type partitionedListener struct {
	net.Listener
	partition *Partition
}

func (l *partitionedListener) Accept() (net.Conn, error) {
	return l.partition.wrapConnection(l.Listener.Accept())
}

type partitionedConnection struct {
	net.Conn
	partition *Partition
	closeOnce sync.Once
	closed    chan struct{}
}

func (c *partitionedConnection) Read(buffer []byte) (int, error) {
	count, readErr := c.Conn.Read(buffer)
	if errors.Is(readErr, os.ErrDeadlineExceeded) {
		return count, readErr
	}
	if err := c.partition.waitUntilHealed(c.closed); err != nil {
		return 0, err
	}
	return count, readErr
}

func (c *partitionedConnection) Write(buffer []byte) (int, error) {
	if err := c.partition.waitUntilHealed(c.closed); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

// TryWrite implements rawsocket.TryWrite.
func (c *partitionedConnection) TryWrite(buffer []byte) int {
	if c.partition.getHealedChannel() != nil {
		return 0
	}
	return rawsocket.TryWrite(c.Conn, buffer)
}

// SyscallConn bypasses the partition, so its user must call WaitUntilHealed before each operation.
func (c *partitionedConnection) SyscallConn() (syscall.RawConn, error) {
	source, hasDescriptor := c.Conn.(syscall.Conn)
	if !hasDescriptor {
		return nil, errors.ErrUnsupported
	}
	return source.SyscallConn()
}

// Close during a partition fails local reads and writes at once, and closes the socket on healing.
func (c *partitionedConnection) Close() (err error) {
	c.closeOnce.Do(func() {
		close(c.closed)
		healed := c.partition.getHealedChannel()
		if healed == nil {
			err = c.Conn.Close()
			return
		}
		err = c.SetDeadline(time.Now())
		go func() {
			<-healed
			c.Conn.Close()
		}()
	})
	return err
}
