# Bug 1235: small faults that operators meet

| Fault | Outcome |
|---|---|
| `amendment` ignored `KIWARA_NETWORK` | It and `recover` read it, as every other command does |
| `GOMAXPROCS=2` gave a matcher six threads | A matcher adds its spare threads only if the variable is not set. `TestRuntimeSettingsOfTheOperatorAreKept` |
| A changed CPU limit is not followed | Stated in the manual. A gateway's session loops and every heap reservation are sized at the start, and Go stops following the limit once a program sets the thread count |
| The restart after EIO executed whichever binary was at the path | It executes `/proc/self/exe` if that is another file. Always doing so would rename the process to `exe`. `TestRestartKeepsTheRunningProgram` |
| Release archives omitted `deploy/` | They also have the examples and the changelog, to which the pages link |
| `"shard_count": null` was accepted | `encoding/json` ignores a null, so the preset's value applied. `jsonfile` now refuses a null number or boolean in every file. The REST bridge does not decode its requests that way, and still treats null as absent |
