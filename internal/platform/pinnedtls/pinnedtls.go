// Package pinnedtls builds TLS 1.3 configurations that identify a node by its Ed25519 key.
// A certificate only carries the key: its names, issuer and validity period are ignored, so no
// certificate authority or clock is trusted. The handshake proves possession of the private key.
package pinnedtls

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
)

// NewServerConfig returns a configuration that presents key and does not authenticate clients.
func NewServerConfig(key *signature.PrivateKey) (*tls.Config, error) {
	// RFC 5280 reserves this NotAfter for certificates that do not expire.
	template := &x509.Certificate{NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)}
	privateKey := key.StandardKey()
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// NewClientConfig returns a configuration that accepts only a server with one of serverKeys.
func NewClientConfig(serverKeys ...signature.PublicKey) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // VerifyConnection replaces the verification of the chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := GetPeerKey(state)
			if err == nil && !slices.Contains(serverKeys, key) {
				return fmt.Errorf("server key is %s, expected one of %s", key, serverKeys)
			}
			return err
		},
	}
}

// GetPeerKey returns the key in the certificate that the other side presented.
func GetPeerKey(state tls.ConnectionState) (signature.PublicKey, error) {
	if len(state.PeerCertificates) == 0 {
		return signature.PublicKey{}, errors.New("peer presented no certificate")
	}
	certificate := state.PeerCertificates[0]
	key, ok := certificate.PublicKey.(ed25519.PublicKey)
	if !ok {
		return signature.PublicKey{}, fmt.Errorf("peer key algorithm is %s, expected Ed25519", certificate.PublicKeyAlgorithm)
	}
	return signature.PublicKey(key), nil
}
