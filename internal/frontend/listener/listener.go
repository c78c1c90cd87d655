// Package listener opens the socket of a bridge, which carries orders in plain text.
package listener

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"kiwara.example/kiwara/internal/platform/certfile"
)

// Endpoint is an address that is protected by a password, and by TLS unless it is on loopback.
type Endpoint struct {
	address string
	// tlsConfig is nil for plain TCP.
	tlsConfig *tls.Config
}

// NewEndpoint checks that address is protected. An empty keyPath selects plain TCP.
func NewEndpoint(address, password, certificatePath, keyPath string) (*Endpoint, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || port == "0" {
		return nil, fmt.Errorf("the listen address is %q, expected host:port with a fixed port", address)
	}
	if password == "" {
		return nil, errors.New("the password is empty, so any local user could trade through the bridge")
	}
	if isLoopback := host == "localhost" || net.ParseIP(host).IsLoopback(); !isLoopback && keyPath == "" {
		return nil, fmt.Errorf("the listen address %s is not on loopback, which requires TLS", address)
	}
	if keyPath == "" {
		return &Endpoint{address: address}, nil
	}
	source, err := certfile.Open(certificatePath, keyPath, slog.Default())
	if err != nil {
		return nil, err
	}
	return &Endpoint{address, &tls.Config{GetCertificate: source.GetCertificate}}, nil
}

// Listen opens the endpoint.
func (e *Endpoint) Listen() (net.Listener, error) {
	if e.tlsConfig == nil {
		return net.Listen("tcp", e.address)
	}
	return tls.Listen("tcp", e.address, e.tlsConfig)
}
