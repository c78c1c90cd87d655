package fix

import (
	"crypto/tls"
	"fmt"
	"net"
)

// buildTLSConfig checks that the listen address is protected. It returns nil for plain TCP.
func (o *Options) buildTLSConfig() (*tls.Config, error) {
	host, port, err := net.SplitHostPort(o.ListenAddress)
	if err != nil || port == "0" {
		return nil, fmt.Errorf("the listen address is %q, expected host:port with a fixed port", o.ListenAddress)
	}
	if isLoopback := host == "localhost" || net.ParseIP(host).IsLoopback(); !isLoopback && (o.Password == "" || o.TLSKeyPath == "") {
		return nil, fmt.Errorf("the listen address %s is not on loopback, which requires a password and TLS", o.ListenAddress)
	}
	if o.TLSKeyPath == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(o.TLSCertificatePath, o.TLSKeyPath)
	if err != nil {
		return nil, fmt.Errorf("load the TLS certificate %s and key %s: %w", o.TLSCertificatePath, o.TLSKeyPath, err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}}, nil
}

func openListener(address string, tlsConfig *tls.Config) (net.Listener, error) {
	if tlsConfig == nil {
		return net.Listen("tcp", address)
	}
	return tls.Listen("tcp", address, tlsConfig)
}
