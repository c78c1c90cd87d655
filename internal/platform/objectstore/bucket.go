package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// maxObjectBytes ends an endless response.
	maxObjectBytes = 16 << 30
	// maxPreallocatedBytes bounds the memory that a response's stated length reserves.
	maxPreallocatedBytes = 256 << 20
	locationSyntax       = "https://HOST/BUCKET[/PREFIX][?region=REGION&profile=PROFILE]"
)

type bucketStore struct {
	client                   minio.Core
	location, bucket, prefix string
}

// openBucket takes the credentials from the profile in the AWS shared credentials file, or
// without a profile from the AWS environment variables. If those are unset, it is anonymous.
func openBucket(location, namespace string) (Store, error) {
	parsed, err := url.Parse(location)
	if err != nil {
		return nil, fmt.Errorf("a store's URL is invalid: %w", errors.Unwrap(err))
	}
	bucket, prefix, _ := strings.Cut(strings.Trim(parsed.Path, "/"), "/")
	if (parsed.Scheme != "https" && parsed.Scheme != "http") || parsed.User != nil || bucket == "" {
		return nil, fmt.Errorf("store is %q, expected a directory or %s", parsed.Redacted(), locationSyntax)
	}
	// MinIO removes a leading slash from a key, but not from the prefix of a listing, which is then empty.
	keyPrefix := path.Join(prefix, namespace)
	if !fs.ValidPath(keyPrefix) {
		return nil, fmt.Errorf("the store on %s has the prefix %q, expected one that does not start with '/' or '..'", parsed.Host, prefix)
	}
	transport, err := minio.DefaultTransport(parsed.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxConcurrentRequests
	options := minio.Options{Secure: parsed.Scheme == "https", Creds: credentials.NewEnvAWS(), Transport: checkedTransport{transport}, MaxRetries: 1}
	for key, values := range parsed.Query() {
		switch key {
		case "region":
			options.Region = values[0]
		case "profile":
			options.Creds = credentials.NewFileAWSCredentials("", values[0])
		default:
			return nil, fmt.Errorf("the store on %s has the parameter %q, expected region or profile", parsed.Host, key)
		}
	}
	client, err := minio.New(parsed.Host, &options)
	if err != nil {
		return nil, fmt.Errorf("store %s: %w", location, err)
	}
	return &bucketStore{minio.Core{Client: client}, location, bucket, keyPrefix}, nil
}

func (s *bucketStore) String() string { return s.location }

// Put sends a checksum, without which a bucket with Object Lock refuses the object.
func (s *bucketStore) Put(name string, content []byte) error {
	return sendWithRetries(transferTimeout, func(ctx context.Context) error {
		options := minio.PutObjectOptions{SendContentMd5: true}
		_, err := s.client.Client.PutObject(ctx, s.bucket, path.Join(s.prefix, name), bytes.NewReader(content), int64(len(content)), options)
		return err
	})
}

func (s *bucketStore) Get(name string) (content []byte, err error) {
	err = sendWithRetries(transferTimeout, func(ctx context.Context) (err error) {
		content, err = s.download(ctx, name, minio.GetObjectOptions{}, maxObjectBytes)
		return err
	})
	return content, err
}

func (s *bucketStore) GetRange(name string, offset, length int64) (content []byte, err error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	err = sendWithRetries(rangeTimeout, func(ctx context.Context) (err error) {
		content, err = s.download(ctx, name, options, length)
		return err
	})
	return content, err
}

func (s *bucketStore) download(ctx context.Context, name string, options minio.GetObjectOptions, maxBytes int64) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(stallTimeout, cancel)
	defer stallTimer.Stop()
	body, info, _, err := s.client.GetObject(ctx, s.bucket, path.Join(s.prefix, name), options)
	if minio.ToErrorResponse(err).Code == minio.InvalidRange && options.Header().Get("Range") != "" {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	content := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), maxBytes, maxPreallocatedBytes)+bytes.MinRead))
	length, err := content.ReadFrom(io.LimitReader(stallGuard{body, stallTimer}, maxBytes+1))
	if length > maxBytes {
		err = errOversized
	}
	return content.Bytes(), cmp.Or(err, body.Close())
}

// List sorts the names, because a directory bucket lists them in any order.
func (s *bucketStore) List(directory string) (names []string, err error) {
	prefix := path.Join(s.prefix, directory) + "/"
	err = sendWithRetries(transferTimeout, func(ctx context.Context) error {
		names = nil
		for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
			name, hasPrefix := strings.CutPrefix(object.Key, prefix)
			switch {
			case object.Err != nil:
				return object.Err
			case !hasPrefix:
				return fmt.Errorf("%w: the listing has the key %q, expected the prefix %q", errUnexpectedResponse, object.Key, prefix)
			case name != "" && !strings.Contains(name, "/"):
				names = append(names, name)
			}
		}
		return ctx.Err()
	})
	slices.Sort(names)
	return slices.Compact(names), err
}
