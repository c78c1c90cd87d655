// Package certfile serves a TLS certificate from PEM files that are renewed while the process runs.
package certfile

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
)

// Source reads its files at every handshake, which costs far less than the handshake's signature.
type Source struct {
	certificatePath, keyPath string
	logger                   *slog.Logger

	mutex sync.Mutex
	// certificate is parsed from certificateText and keyText, the newest contents that were valid together.
	certificate              *tls.Certificate
	certificateText, keyText []byte
	// loggedError is the text of the failure since the last successful read, or empty.
	loggedError string
}

// Open fails unless the files hold a certificate and its key.
func Open(certificatePath, keyPath string, logger *slog.Logger) (*Source, error) {
	s := &Source{certificatePath: certificatePath, keyPath: keyPath, logger: logger}
	if err := s.readFiles(); err != nil {
		return nil, err
	}
	return s, nil
}

// GetCertificate is a tls.Config.GetCertificate. A renewal writes two files, so while they are
// unreadable or do not match, it logs that once and returns the previous certificate.
func (s *Source) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.readFiles(); err == nil {
		s.loggedError = ""
	} else if err.Error() != s.loggedError {
		s.loggedError = err.Error()
		s.logger.Warn("serving the previous TLS certificate", "error", err)
	}
	return s.certificate, nil
}

func (s *Source) readFiles() error {
	certificateText, certificateErr := os.ReadFile(s.certificatePath)
	keyText, keyErr := os.ReadFile(s.keyPath)
	err := errors.Join(certificateErr, keyErr)
	if err == nil {
		err = s.parseIfChanged(certificateText, keyText)
	}
	if err != nil {
		return fmt.Errorf("load the TLS certificate %s and key %s: %w", s.certificatePath, s.keyPath, err)
	}
	return nil
}

func (s *Source) parseIfChanged(certificateText, keyText []byte) error {
	if s.certificate != nil && bytes.Equal(certificateText, s.certificateText) && bytes.Equal(keyText, s.keyText) {
		return nil
	}
	certificate, err := tls.X509KeyPair(certificateText, keyText)
	if err != nil {
		return err
	}
	s.certificate, s.certificateText, s.keyText = &certificate, certificateText, keyText
	return nil
}
