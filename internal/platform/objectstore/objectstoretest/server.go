// Package objectstoretest runs a real S3 server for tests.
package objectstoretest

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
)

// Server is a MinIO process on loopback with one empty bucket.
type Server struct {
	// BucketURL has no query. The profile "test" of the credentials file may use the bucket.
	BucketURL string
	command   *exec.Cmd
	client    *minio.Client
}

// StartServer skips t unless KIWARA_MINIO names the server's executable. It sets AWS_SHARED_CREDENTIALS_FILE.
func StartServer(t *testing.T) *Server { return startServer(t, "archive") }

// StartVirtualHostedServer returns a URL without a path, whose host selects an empty bucket: the server reads 127.0.0.1 as bucket and domain.
func StartVirtualHostedServer(t *testing.T) string {
	const bucket, domain = "127", "0.0.1"
	return strings.TrimSuffix(startServer(t, bucket, "MINIO_DOMAIN="+domain).BucketURL, "/"+bucket)
}

func startServer(t *testing.T, bucket string, environment ...string) *Server {
	executable := os.Getenv("KIWARA_MINIO")
	if executable == "" {
		t.Skip("KIWARA_MINIO is not set; `.ci/run s3/` installs the server and runs this test")
	}
	const user = "kiwara"
	address, password, directory := clustertest.FindFreeAddress(t), rand.Text(), t.TempDir()
	server := &Server{BucketURL: "http://" + address + "/" + bucket, command: exec.Command(executable, "server", "--quiet", "--address", address, filepath.Join(directory, "data"))}
	server.command.Env = []string{"HOME=" + directory, "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	server.command.Env = append(server.command.Env, environment...)
	require.NoError(t, server.command.Start())
	t.Cleanup(server.Stop)

	credentialsPath := filepath.Join(directory, "credentials")
	require.NoError(t, os.WriteFile(credentialsPath, fmt.Appendf(nil, "[test]\naws_access_key_id = %s\naws_secret_access_key = %s\n", user, password), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", credentialsPath)
	client, err := minio.New(strings.Replace(address, "127.0.0.1", "localhost", 1), &minio.Options{Creds: credentials.NewStaticV4(user, password, ""), MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) == nil }, time.Minute, 50*time.Millisecond)
	server.client = client
	return server
}

// CreateLockedBucket returns the URL of a new bucket that retains every version of an object for a day.
func (s *Server) CreateLockedBucket(t *testing.T) string {
	const bucket = "locked"
	require.NoError(t, s.client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{ObjectLocking: true}))
	require.NoError(t, s.client.SetObjectLockConfig(t.Context(), bucket, new(minio.Governance), new(uint(1)), new(minio.Days)))
	return s.client.EndpointURL().JoinPath(bucket).String()
}

// Stop kills the server. It may be repeated.
func (s *Server) Stop() {
	_ = s.command.Process.Kill()
	_ = s.command.Wait()
}
