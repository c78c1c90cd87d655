package objectstore

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
)

// The library takes any 404 for a missing object, any XML or HTML for an empty listing or for the bucket's region, and a whole object
// for a range. A proxy or a wrong URL causes such responses, so checkedTransport passes on only those that the S3 API specifies.

const (
	// maxDocumentBytes bounds an error, a region, or one page of a listing, which has at most 1,000 keys of 1,024 bytes.
	maxDocumentBytes = 16 << 20
	// maxExcerptBytes bounds the part of an unexpected body that an error quotes.
	maxExcerptBytes = 120
)

var (
	// errNoSuchKey is the store's own statement that the requested object does not exist.
	errNoSuchKey = errors.New("the object does not exist")
	// errUnexpectedResponse is wrapped by the error for a complete response that the S3 API does not specify.
	errUnexpectedResponse = errors.New("unexpected response")
)

// checkedTransport returns errNoSuchKey for a missing object, and another error for a success or a 404 that is not the store's answer.
type checkedTransport struct{ http.RoundTripper }

func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := checkResponse(request, response); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

func checkResponse(request *http.Request, response *http.Response) error {
	isRead, query := request.Method == http.MethodGet, request.URL.Query()
	isObjectRead := isRead && len(query) == 0
	switch {
	case response.StatusCode == http.StatusNotFound:
		return classifyNotFound(response, isObjectRead)
	case !isRead || response.StatusCode >= http.StatusMultipleChoices:
		return nil // Every other failure is an error for the library too, and each upload is read back.
	case isObjectRead:
		return checkObjectHeaders(request, response)
	}
	document, err := readDocument(response)
	switch {
	case err != nil:
		return err
	case query.Has("location") && document.XMLName.Local != "LocationConstraint":
		return document.describeMismatch(response, "the bucket's region")
	case query.Has("list-type") && (document.XMLName.Local != "ListBucketResult" || document.IsTruncated == nil):
		return document.describeMismatch(response, "a listing")
	}
	return nil
}

func classifyNotFound(response *http.Response, isObjectRead bool) error {
	document, err := readDocument(response)
	switch {
	case err != nil:
		return err
	case document.XMLName.Local != "Error" || document.Code == "":
		return document.describeMismatch(response, "an S3 error")
	case document.Code != minio.NoSuchKey:
		return nil
	case isObjectRead:
		return errNoSuchKey
	}
	return fmt.Errorf("%w: %s for a request that reads no object; if the host name selects the bucket, move that into the path: %s",
		errUnexpectedResponse, minio.NoSuchKey, locationSyntax)
}

// checkObjectHeaders leaves Last-Modified to the library, which requires it.
func checkObjectHeaders(request *http.Request, response *http.Response) error {
	// A web server's static page has every other header of an object.
	mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	if mediaType == "text/html" || response.Header.Get("ETag") == "" {
		return fmt.Errorf("%w: Content-Type %q and ETag %q, expected an object", errUnexpectedResponse, mediaType, response.Header.Get("ETag"))
	}
	requestedRange, sentRange := request.Header.Get("Range"), response.Header.Get("Content-Range")
	requestedOffset, sentOffset := parseRangeOffset(requestedRange), parseRangeOffset(sentRange)
	isPartial := response.StatusCode == http.StatusPartialContent
	if isPartial && sentRange == "" {
		sentOffset = requestedOffset
	}
	if sentOffset != requestedOffset || isPartial && requestedRange == "" {
		return fmt.Errorf("%w: %s with Content-Range %q, expected Range %q", errUnexpectedResponse, response.Status, sentRange, requestedRange)
	}
	return nil
}

// parseRangeOffset returns the decimal first byte of a Range or Content-Range header, which is 0 for an absent one.
func parseRangeOffset(header string) string {
	if header == "" {
		return "0"
	}
	offset, _, _ := strings.Cut(strings.TrimLeft(header, "bytes= "), "-")
	return offset
}

// responseDocument is the root of an XML body. Its XMLName is empty if the body is not well-formed.
type responseDocument struct {
	XMLName     xml.Name
	Code        string
	IsTruncated *bool
	body        []byte
}

// readDocument leaves the body of response readable.
func readDocument(response *http.Response) (responseDocument, error) {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return responseDocument{}, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	document := responseDocument{body: body}
	if xml.Unmarshal(body, &document) != nil {
		document = responseDocument{body: body}
	}
	return document, nil
}

func (d responseDocument) describeMismatch(response *http.Response, expected string) error {
	return fmt.Errorf("%w: %s with the body %.*q, expected %s", errUnexpectedResponse, response.Status, maxExcerptBytes, d.body, expected)
}
