// Package keyfile stores the Ed25519 private keys of nodes and traders as unencrypted PKCS #8 PEM
// files, the format of `openssl genpkey -algorithm ed25519`. Only the owner may access a key file, unless root lends it.
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	blockType    = "PRIVATE KEY"
	maxFileBytes = 16 << 10
)

// Write durably creates the file at path with mode 0600. It never replaces an existing file.
func Write(path string, key *signature.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key.StandardKey())
	if err != nil {
		return err
	}
	if err := storage.CreatePlainFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: encoded}), 0o600); err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	return nil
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
	if mode := info.Mode().Perm(); mode&getForbiddenBits(info) != 0 {
		return fmt.Errorf("mode %04o gives other users access; run chmod 600 on it", mode)
	}
	return nil
}

// decodeBlock returns the only PEM block of text. Its errors quote no part of a key.
func decodeBlock(text []byte) (*pem.Block, error) {
	block, rest := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("expected a PEM block of type %q: base64 between the unindented lines -----BEGIN %[1]s----- and -----END %[1]s-----", blockType)
	}
	if block.Type != blockType {
		return nil, fmt.Errorf("expected a PEM block of type %q, got %q", blockType, block.Type)
	}
	if bytes.Contains(rest, []byte(blockType+"-----")) {
		return nil, errors.New("it holds several private keys, expected one")
	}
	return block, nil
}

// decodeKey accepts UTF-8, or UTF-16 with a byte order mark.
func decodeKey(reader io.Reader) (*signature.PrivateKey, error) {
	text, err := io.ReadAll(transform.NewReader(io.LimitReader(reader, maxFileBytes), unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, err
	}
	block, err := decodeBlock(text)
	if err != nil {
		return nil, err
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
