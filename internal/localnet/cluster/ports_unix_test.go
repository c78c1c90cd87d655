//go:build unix

package cluster

import (
	"net"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A child process holds a copy of each of its parent's sockets from its fork to its exec.
func TestReservedAddressRefusesConnectionsDuringForks(t *testing.T) {
	const forkerCount, forksPerForker = 4, 100
	var forkers sync.WaitGroup
	defer forkers.Wait()
	var finishedCount atomic.Int32
	for range forkerCount {
		forkers.Go(func() {
			defer finishedCount.Add(1)
			for range forksPerForker {
				assert.NoError(t, exec.Command("true").Run())
			}
		})
	}
	for finishedCount.Load() < forkerCount {
		address, release, err := ReserveAddress()
		require.NoError(t, err)
		_, err = net.Dial("tcp", address)
		release()
		require.ErrorIs(t, err, syscall.ECONNREFUSED, "dial %s", address)
	}
}

func TestAllocatorSkipsAPortInUse(t *testing.T) {
	var allocator portAllocator
	defer allocator.release()
	var usedAddress, nextAddress string
	require.NoError(t, allocator.assignAddresses([]*string{&usedAddress}))
	listener, err := net.Listen("tcp", usedAddress)
	require.NoError(t, err)
	defer listener.Close()
	allocator.nextPort--
	require.NoError(t, allocator.assignAddresses([]*string{&nextAddress}))
	require.NotEqual(t, usedAddress, nextAddress)
}
