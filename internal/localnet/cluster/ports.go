package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Ephemeral ranges start at 16000 or above, so no outgoing connection takes the port of a
// node that is down. The ports after the last block are left to scripts/record-release-fixture.
const (
	firstPort      = 10240
	portsPerBlock  = 32
	portBlockCount = 176
)

// portAllocator assigns free loopback ports from blocks. It listens on the first port of each block
// that it uses, which keeps other clusters on this machine out of the block.
type portAllocator struct {
	blockLocks        []net.Listener
	nextPort, endPort int
}

// singlePorts lets the addresses of ReserveAddress share their blocks, until the last one is released.
var singlePorts struct {
	sync.Mutex
	allocator    portAllocator
	addressCount int
}

// ReserveAddress returns a free loopback address that no cluster or outgoing connection takes before release is called.
func ReserveAddress() (address string, release func(), err error) {
	singlePorts.Lock()
	defer singlePorts.Unlock()
	if err := singlePorts.allocator.assignAddresses([]*string{&address}); err != nil {
		return "", nil, err
	}
	singlePorts.addressCount++
	return address, sync.OnceFunc(releaseSinglePort), nil
}

func releaseSinglePort() {
	singlePorts.Lock()
	defer singlePorts.Unlock()
	singlePorts.addressCount--
	if singlePorts.addressCount == 0 {
		singlePorts.allocator.release()
		singlePorts.allocator = portAllocator{}
	}
}

func (a *portAllocator) assignAddresses(addresses []*string) error {
	for len(addresses) > 0 {
		if a.nextPort == a.endPort {
			if err := a.lockBlock(); err != nil {
				return err
			}
		}
		if probePort(a.nextPort) == nil {
			*addresses[0], addresses = formatLoopbackAddress(a.nextPort), addresses[1:]
		}
		a.nextPort++
	}
	return nil
}

func (a *portAllocator) lockBlock() (err error) {
	for _, block := range rand.Perm(portBlockCount) {
		port := firstPort + block*portsPerBlock
		var lock net.Listener
		if lock, err = listenOnLoopback(port); err == nil {
			a.blockLocks, a.nextPort, a.endPort = append(a.blockLocks, lock), port+1, port+portsPerBlock
			return nil
		}
	}
	return fmt.Errorf("no free block of loopback ports: %w", err)
}

func (a *portAllocator) release() {
	for _, lock := range a.blockLocks {
		lock.Close()
	}
}

func listenOnLoopback(port int) (net.Listener, error) {
	return net.Listen("tcp", formatLoopbackAddress(port))
}

func formatLoopbackAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
