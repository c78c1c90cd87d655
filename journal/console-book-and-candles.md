# The console's book, candles and matcher states

| Complaint | Cause | Change |
|---|---|---|
| A large bid below the market appears nowhere | Only the best prices were shown | A panel on `watchBooks`, with up to 200 levels a side |
| The chart has batch numbers, and no volume | It was a line of the last 300 prices | Candles from `GetTrades` and the stream. `kiwara index` would give longer ones, but an ordinary gateway has none. A load reads at most six pages, because all anonymous clients share one budget |
| No repricing | | `amend_order`, guarded by the open quantity that the row shows, so a fill in between cannot be restored |
| A reload forgets the instrument | It was component state | It is in the address |
| A stopped network is "overloaded" | A stall has no credit, and the SDK's cause was appended | The console says that orders were not accepted, and adds the banner's cause |
| SDK wording for input errors | | The console checks the fields itself |
| An equivocating matcher is "up" | Gateways never see votes, and disputes were sent only while a certificate was missing | A matcher that finds conflicting signatures tells the gateways, at most once per batch interval. A gateway names whom more than f matchers have reported within 50 intervals, so liars cannot mark a correct matcher |

Sending the proofs would need only one reporter, but gateways would have to import the consensus formats and verify what a liar sends. A mark that never expires would hide that a matcher was repaired.
