# Bug 1215: market streams said nothing of a halt

- **Cause.** The CLI and the REST bridge passed on only updates with market data. A halt, a pause and a delisting change no book.
- **Fix.** One function folds the API's updates into a status. `market watch` has the columns `state` and `reopens`, and REST has events named `status`. The API's update gained `delisted`: the catalog can be read only at recent batches, so a lagging stream could not look it up.
- **Rejected: the status inside REST's book element.** A resumed stream does not know the book at its cursor, so a halt would carry empty levels, which an existing program takes for an empty book. An EventSource ignores named events that it has not asked for.
- **Twins.** Both SDKs pass the whole update, and the console polls the catalog and the band.
- **Tests.** `checkBand` in `trader/cli`, and `TestMarketStreamsReportAHaltAndItsEnd`.
