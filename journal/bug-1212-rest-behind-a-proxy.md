# Bug 1212: the REST bridge failed behind ordinary proxies

Every test spoke HTTP/1.1 with a Content-Length, directly to the bridge. The first three cases were reported. The others came from comparing each route with nginx's defaults.

| Case | Cause | Fix |
|---|---|---|
| A cancel with an empty chunked body got 400 | "No body" was read from `ContentLength`, which is -1 for chunks | The length of what was read decides |
| `HEAD` of a stream never ended | Go routes `HEAD` to the `GET` handler, and discards its writes | Streams and statements end after their headers |
| The 64th market stream got 200, and then an error | The SDK refused it after the headers | The bridge counts the streams, and frees a slot only once the SDK's stream has closed |
| nginx held events back | It buffers responses by default | `X-Accel-Buffering: no` |
| A failed statement looked complete | An HTTP/1.0 reply ends where its connection closes, so the abort was a valid end | `SO_LINGER` is 0 while it is sent, so a failure or a kill resets the connection |
| A long statement with few rows exceeded the read timeout | Nothing was written below 64 KiB | A space every 15 s, inside a line |
| The bridge closed idle connections after 60 s, as nginx does | A request could meet the close | 11 minutes |

Two other fixes for the statement were rejected on paper. A last line with the error does not cover a kill, and a client that ignores it still takes a part for the whole.
Spooling it for a Content-Length needs a disk, and is silent for longest.

nginx repeats a `PUT` after an upstream error if it has another server or a reused connection. The bridge cannot recognize that, so the manual says to turn it off.

**Tests.** `TestHTTPVariants` runs directly. `TestBehindNginx` repeats it through Debian's nginx with HTTP/1.0 and 1.1, and adds an idle stream, a failing statement and one whose bridge is killed. Without the reset, both looked complete over HTTP/1.0. `TestStatementSendsHeartbeatsWithinItsLines` uses virtual time.

**Still open.** A repeated replace and a deliberate one have the same bytes. A read before the replace cannot tell them apart, because the first copy may still be in flight at another bridge. Only clearing could take an amendment to an order's present terms for a repetition. `TestRepeatedReplaceRestoresNoFilledQuantity` is expected to fail.
