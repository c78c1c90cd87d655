package clientconn

import (
	"context"
	"errors"
	"net"
	"time"

	"kiwara.example/kiwara/internal/platform/wspool"
)

// nextAddressDelay is the time without an answer after which a gateway's next address is dialed too.
const nextAddressDelay = 250 * time.Millisecond

// ListServingGateways is clientcore.Core.ListServingGateways.
func (c *Client) ListServingGateways() (indexes []int) {
	c.runLocked(func() { indexes = c.core.ListServingGateways() })
	return indexes
}

// dialFirst dials addresses, which is not empty, in order, and returns the first connection that opens.
func dialFirst(ctx context.Context, addresses []string, dial func(context.Context, string) (*wspool.Connection, error)) (*wspool.Connection, error) {
	if len(addresses) == 1 {
		return dial(ctx, addresses[0])
	}
	type result struct {
		socket *wspool.Connection
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, isFinished := make(chan result), make(chan struct{})
	defer close(isFinished)
	var errs []error
	for startedCount := 0; len(errs) < len(addresses); {
		if startedCount < len(addresses) {
			address := addresses[startedCount]
			startedCount++
			go func() {
				socket, err := dial(ctx, address)
				select {
				case results <- result{socket, err}:
				case <-isFinished:
					if err == nil {
						socket.Abort(net.ErrClosed)
						socket.Start(unusedReceiver{})
					}
				}
			}()
		}
		select {
		case <-time.After(nextAddressDelay):
		case dialed := <-results:
			if dialed.err == nil {
				return dialed.socket, nil
			}
			errs = append(errs, dialed.err)
		}
	}
	return nil, errors.Join(errs...)
}

// unusedReceiver is the wspool.Receiver of an aborted connection, which closes only once it is started.
type unusedReceiver struct{}

func (unusedReceiver) ReserveBytes(int) error    { return net.ErrClosed }
func (unusedReceiver) HandleMessage([]byte) bool { return false }
func (unusedReceiver) HandleClose(error)         {}
