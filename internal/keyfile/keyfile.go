// Package keyfile stores the Ed25519 private keys of nodes and traders as unencrypted PKCS #8 PEM
// files, the format of `openssl genpkey -algorithm ed25519`. Only the owner may access a key file.
package keyfile

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"kiwara.example/kiwara/internal/signature"
)

const (
	blockType    = "PRIVATE KEY"
	maxFileBytes = 16 << 10
)

// Write creates the file at path with mode 0600. It never replaces an existing file.
func Write(path string, key *signature.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key.StandardKey())
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: encoded}), file.Sync(), file.Close())
}

// Read returns the key in the file at path. It refuses a file that other users can access.
func Read(path string) (*signature.PrivateKey, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	defer file.Close()
	key, err := decodeKey(file)
	if err == nil {
		err = checkPermissions(file)
	}
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
}

func checkPermissions(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 && runtime.GOOS != "windows" {
		return fmt.Errorf("mode %04o gives other users access; run chmod 600 on it", mode)
	}
	return nil
}

func decodeKey(reader io.Reader) (*signature.PrivateKey, error) {
	text, err := io.ReadAll(io.LimitReader(reader, maxFileBytes))
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil || block.Type != blockType {
		return nil, fmt.Errorf("expected a PEM block of type %q", blockType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("key type is %T, expected Ed25519", parsed)
	}
	return signature.NewPrivateKey(signature.Seed(key.Seed())), nil
}
