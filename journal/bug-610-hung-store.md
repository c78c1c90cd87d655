# Bug 610: `status` named no store that hung

**Found by** an independent test of the operator's tools. A bucket accepted uploads and never answered, and every node was plain `ready`.

**Cause.** The status had only the result of the last finished upload, and a bucket's timeout is 10 minutes.

**Fix.** An upload that has run for 30 s is an error in the status, for any kind of store. It continues, so that a large object on a slow link still arrives.

**Cost.** None. The log and `archive_errors` still count only an upload that has failed.

**Tests.** `TestStoreThatDoesNotAnswerIsNamed` in `internal/node/archiving`.
