package fix_test

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/frontend/fix"
	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/platform/certfile/certfiletest"
)

func checkTLSListener(t *testing.T, executable, networkPath string, trader int) {
	certificatePath, keyPath := filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	certfiletest.WriteCertificate(t, certificatePath, keyPath)
	bridge := fixtest.StartBridge(t, executable, networkPath, trader, "--tls-certificate", certificatePath, "--tls-key", keyPath)
	// The initiator trusts only the renewed certificate.
	certfiletest.WriteCertificate(t, certificatePath, keyPath)
	initiator := bridge.Connect("SocketUseSSL=Y", "SocketCAFile="+certificatePath)
	expectReplies(t, initiator, "35=D 11=A 55=AAA-USD 54=1 40=2 38=1 44=1 59=1", "11=A 150=0")

	_, err := tls.Dial("tcp", bridge.Address.String(), &tls.Config{MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS11})
	require.ErrorContains(t, err, "protocol version not supported")

	plainConnection, err := net.Dial("tcp", bridge.Address.String())
	require.NoError(t, err)
	defer plainConnection.Close()
	require.NoError(t, plainConnection.SetDeadline(time.Now().Add(time.Minute)))
	// An acceptor without TLS would wait for the rest of this logon.
	_, err = io.WriteString(plainConnection, "8=FIX.4.4\x019=70\x0135=A\x01")
	require.NoError(t, err)
	_, err = io.ReadAll(plainConnection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)

	expectReplies(t, initiator, "35=F 11=B 41=A", "11=B 150=4")
}

func TestListenerRequiresAPasswordAndRemotelyTLS(t *testing.T) {
	for _, options := range []fix.Options{{ListenAddress: "127.0.0.1:9878"}, {ListenAddress: ":9878", TLSKeyPath: "key.pem"}} {
		require.ErrorContains(t, fix.Run(t.Context(), options), "the password is empty")
	}
	require.ErrorContains(t, fix.Run(t.Context(), fix.Options{ListenAddress: ":9878", Password: "secret"}), "requires TLS")
}
