# Bug 3304: in a venue-wide call, one price read blocked its trader for 15 s

**Found by** an independent tester of 0.6.0, with 3,000 calls whose crossed levels exceed the published ten.

**Symptom.** A market order in any market took 15 to 27 s or timed out. One anonymous `GetMarkets` made every other anonymous source's reads fail.

**Cause.** All `GetMarkets` of a batch share one read, and its first client was charged for it: about 1 ms per deep call, so 3 s of a budget that earns 0.2 s per second. Other traders control that cost.
Each waiting query also held a job of the scheduler, so a slow read delayed its client's other queries.

**Fix.** The gateway bears the shared read, and a client pays only for its reply. What bounds the cost is now that one such read runs at a time: queries that need a later batch share the next one.
They hold no job while they wait, and the read has a party of its own in the ledger's fair queue.

Keeping an indicative price until its book changes was not built. In a real opening call most books change in every batch, so it would help only the idle case.

**Cost.** A query can wait for two reads instead of one. Any client can keep one read running, with at most 16 ledger requests at a time.

**Tests.** `TestSharedReadOfAllMarketsIsNotChargedToItsFirstReader` and `TestSlowReadOfAllMarketsRunsAloneAndDelaysNoOtherQuery` fail without the fix.
