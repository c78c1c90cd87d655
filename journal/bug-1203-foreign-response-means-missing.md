# Bug 1203: a response that was not the store's counted as "missing"

**Found by** an independent test of the recovery tools.

**Symptom.** After a proxy's plain-text 404, a plan restored batch 40 of 140 and exited 0. With a URL whose host selects the bucket, every listing failed in a way that a starting matcher took for an empty store.

**Cause.** The code trusted the library's error code `NoSuchKey`, for every operation. Reading the library (minio-go 7.4.1) showed five ways in which it makes up an answer:

| Response | What the library returns |
|---|---|
| Any 404 without an XML body | `NoSuchKey` |
| `NoSuchKey` for a listing, an upload or the request for the region | The same code, although no object was read |
| 200 with any well-formed XML or HTML, for a listing | An empty listing. The API's reference warns that a 200 can hold invalid XML |
| The same, for the region | That text as the region, which it caches |
| 200 with the whole object, for a range | The object's first bytes |

**Fix.** `checkedTransport` sits below the library, where the request and the raw response are both known. It alone produces "missing": a 404 with a well-formed `<Error>` of code `NoSuchKey`, for a GET of an object.
A listing needs the root `ListBucketResult` with `IsTruncated`, and keys within the prefix. An object needs an ETag and the requested offset, and must not be `text/html`. Listings are sorted, because directory buckets return any order.

**Rejected.** Requiring `x-amz-request-id`, which a compatible server need not send. Telling the library's invented `NoSuchKey` from a real one by its fields, which would depend on the library's version.
Repeating a failed listing with the host as the bucket: the error names the URL to use instead, under which the same objects have the same keys.

**Found on a real MinIO.** With `BUCKET//PREFIX`, it stores each key without the leading slash, and lists nothing under the prefix with it. Removing the slash would hide the objects of a server that keeps it, so that URL is refused.

**Limit.** A proxy that answers with S3's own error document, or with the headers of an object, cannot be told from the store. Such content fails its verification, and counts as a damaged copy.

**Tests.** `bucket_response_test.go`. Its `TestS3...` tests run against MinIO, among them a listing of two pages and one through a virtual host. No test has run against Amazon S3.
