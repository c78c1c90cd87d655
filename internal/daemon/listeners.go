package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/rawsocket"
)

const (
	httpHeaderTimeout  = 10 * time.Second
	httpIdleTimeout    = time.Minute
	maxHTTPHeaderBytes = 16 << 10
)

// openListener listens on address, the value of a configuration field, until Run returns.
func (d *daemon) openListener(field, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s %q: %w", field, address, err)
	}
	d.logger.Info("listening", "field", field, "address", listener.Addr().String())
	d.closers = append(d.closers, listener)
	return rawsocket.WrapListener(listener), nil
}

// openPublishedListener is openListener for nodes or clients that connect to publishedAddress.
// An empty address stands for the published port on loopback.
func (d *daemon) openPublishedListener(field, address, publishedAddress string) (net.Listener, error) {
	if address == "" {
		_, port, err := net.SplitHostPort(publishedAddress)
		if err != nil {
			return nil, fmt.Errorf("%s is not set, and the genesis gives %s the address %q: %w", field, d.id, publishedAddress, err)
		}
		if address = publishedAddress; !config.IsLoopback(address) {
			address = net.JoinHostPort("127.0.0.1", port)
			d.logger.Warn("other machines cannot connect until the field is set", "field", field, "published_address", publishedAddress)
		}
	}
	listener, err := d.openListener(field, address)
	if err == nil && d.network.Parameters.TestNetwork {
		listener = d.partition.WrapListener(listener)
	}
	return listener, err
}

// addHTTPService serves handler on listener while the node runs. Shutdown ends requests' contexts.
func (d *daemon) addHTTPService(listener net.Listener, handler http.Handler, trackConnection func(net.Conn, http.ConnState)) {
	d.services = append(d.services, func(ctx context.Context) error {
		server := &http.Server{
			Handler:           handler,
			ConnState:         trackConnection,
			ReadHeaderTimeout: httpHeaderTimeout,
			IdleTimeout:       httpIdleTimeout,
			MaxHeaderBytes:    maxHTTPHeaderBytes,
			ErrorLog:          slog.NewLogLogger(d.logger.Handler(), slog.LevelDebug),
			BaseContext:       func(net.Listener) context.Context { return ctx },
		}
		context.AfterFunc(ctx, func() { server.Close() })
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
}
