package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// transferTimeout bounds the transfer of a whole object, and rangeTimeout that of a range, for which a client waits.
	transferTimeout = 10 * time.Minute
	rangeTimeout    = 30 * time.Second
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
	options := minio.Options{Secure: parsed.Scheme == "https", Creds: credentials.NewEnvAWS(), MaxRetries: 1}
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
	return &bucketStore{minio.Core{Client: client}, location, bucket, path.Join(prefix, namespace)}, nil
}

func (s *bucketStore) String() string { return s.location }

func (s *bucketStore) Put(name string, content []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), transferTimeout)
	defer cancel()
	_, err := s.client.Client.PutObject(ctx, s.bucket, path.Join(s.prefix, name), bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	return flattenError(err)
}

// flattenError keeps a missing credentials file from passing as a missing object.
func flattenError(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(err.Error())
}

func (s *bucketStore) Get(name string) ([]byte, error) {
	return s.download(name, minio.GetObjectOptions{}, transferTimeout)
}

func (s *bucketStore) GetRange(name string, offset, length int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	return s.download(name, options, rangeTimeout)
}

func (s *bucketStore) download(name string, options minio.GetObjectOptions, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	body, info, _, err := s.client.GetObject(ctx, s.bucket, path.Join(s.prefix, name), options)
	switch code := minio.ToErrorResponse(err).Code; {
	case code == minio.NoSuchKey:
		return nil, fs.ErrNotExist
	case code == minio.InvalidRange:
		return nil, nil
	case err != nil:
		return nil, flattenError(err)
	}
	content := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), maxPreallocatedBytes)+bytes.MinRead))
	_, err = content.ReadFrom(body)
	return content.Bytes(), cmp.Or(err, body.Close())
}

func (s *bucketStore) List(directory string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), transferTimeout)
	defer cancel()
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: path.Join(s.prefix, directory) + "/"}) {
		if object.Err != nil {
			return nil, flattenError(object.Err)
		}
		if !strings.HasSuffix(object.Key, "/") {
			names = append(names, path.Base(object.Key))
		}
	}
	return names, ctx.Err()
}
