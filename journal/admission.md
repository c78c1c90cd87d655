# The cut tree and the nonce table

These were decided from estimates before the first measurement; the alternatives were not built.

## One subtree per gateway

With one tree over a sorted batch, a gateway needs every leaf to compute its traders' paths: 1.6 MB per batch and
gateway at 50,000 envelopes, from a matcher that may lie. With one subtree per gateway, the gateway already has the
envelope IDs and needs two bytes per verdict. That is cheap enough for all seven matchers to send, so no gateway waits
for a faulty one, and the subtrees are hashed in parallel. The cut root then depends on chunking. The result does not,
because its input digest is over the sorted envelope IDs.

## Sorted runs instead of a hash table

The table holds up to 50 batches of 50,000 nonces, where a map update misses the cache. Each batch's verdicts are already
sorted for clearing, so they are kept as an immutable run. A nonce above the trader's highest is new without a search,
which covers every envelope of the SDK except retries. Others take one binary search per run. Expiry drops whole runs,
and a snapshot shares them without copying.

"Except retries" was wrong. After one nonce that was far too high, every later envelope of that trader searched every run, for ever: 14% of a matcher
with one signature per operation. Continuing each search from the previous one left 6%. Remembering the gap to the next entry, and letting the
highest nonce expire with its run, left about 1%. With 50 ms batches it was 9% again, and the runs got [an index](nonce-index.md).

## Market data inside the slices

The result header has one root instead of two. An instrument's market data is in the slice of its shard, so it gets the
same certificate, replication and repair as balances without a second path.

## A wrong opening ends the wait

`quote_heavy` never closed a batch early (settlement p50 439 ms): its invalid share puts about three wrong openings in
every batch, and the matchers waited the whole window for valid ones. Counting any wrong opening as an answer was
rejected, because a trader's own gateway could then end everyone's window. It counts only from the sole gateway that
carried the envelope, which could drop the reveal anyway.
