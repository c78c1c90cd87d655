package client

import (
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
)

const maxAcknowledgmentBytes = 1 << 20

// ReadNetwork reads and validates the network file that a network's operators publish.
func ReadNetwork(path string) (*Network, error) { return config.ReadNetwork(path) }

// GenerateKey returns a new random key.
func GenerateKey() *PrivateKey { return signature.GeneratePrivateKey() }

// NewKey derives a key from its RFC 8032 seed.
func NewKey(seed [32]byte) *PrivateKey { return signature.NewPrivateKey(seed) }

// ReadKey reads a PKCS #8 PEM file that only its owner can access.
func ReadKey(path string) (*PrivateKey, error) { return keyfile.Read(path) }

// WriteKey stores key in a new file that ReadKey accepts.
func WriteKey(path string, key *PrivateKey) error { return keyfile.Write(path, key) }

// ReadAcknowledgment reads an Acknowledgment from a JSON file, and verifies it against network.
func ReadAcknowledgment(path string, network *Network) (*Acknowledgment, error) {
	var acknowledgment Acknowledgment
	if err := jsonfile.Read(path, maxAcknowledgmentBytes, &acknowledgment); err != nil {
		return nil, err
	}
	if err := acknowledgment.Verify(network); err != nil {
		return nil, err
	}
	return &acknowledgment, nil
}
