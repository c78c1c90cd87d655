# Bug 904: `afterBatch: null` skipped batches at an early failover

**Found by** an independent test of the clients and connectors. `onSettlement` never delivered a transfer that settled between the connection and a failover before the stream's first batch.

**Cause.** The checks read `option ?? default`, so `null` passed. The stream sets its cursor only if it is `undefined`, so the next gateway began at its own last batch. `watchMarkets` was the same, and `null` also passed for most other options, an order's `clientOrderId` and `timeInForce`, and a movement's `reference`.

**Fix.** `checkProperties`, which every object of options, query, order and operation passes, throws a `RangeError` for a `null` property.

**Cost.** An untyped program that passed `null` for a default must omit the property. The types never allowed it.

**Test.** "null is not a value of an optional property" in `input.test.ts`.
