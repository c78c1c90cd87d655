# One `Idempotency-Key` took effect twice

**Found by** two independent tests of the bridges, in four ways.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The key reached two bridges within 30 ms | Each found no opening in the history, and sent the order | The matchers admit one envelope per key and window: see below | `TestTwoBridgesPlaceAKeyedOrderOnce` |
| An amendment lengthened the batch interval, or a recovery skipped batches | The hour was converted to a count of batches | Its first batch is found by time | `TestKeyOutlivesALongerBatchInterval` |
| A transfer had an `id` too | The `id` replaced the key | 400, as for an order | `TestIdempotencyKeyOutlivesTheBridge` |

## Excluding another bridge

| Option | Assessment |
|---|---|
| A transfer whose movement ID is the lock | Not built. It needs a full key and funds, and appears in statements |
| A failed cancel as a claim in the history | Not built. It doubles the latency, and a paused bridge can still send its order after the claim has lapsed |
| A nonce from the key | Not sufficient. The matchers keep a nonce only until its envelope's expiry, so a second envelope can follow one that was admitted in its last batch |
| That nonce, and an expiry at the end of a fixed window of 25 batches | Chosen. It needs no change of the nodes |

A bridge sends only after two gateways lack the order in all earlier windows. Within a window the second envelope gets `nonce_reused`, and its bridge then reads the first one's result from the history.

**Cost.** Keyed orders no longer share envelopes, and need one more query. One that arrives in a window's last batches waits for the next window, and a retry after a rejection waits up to 5 s.
Within a batch, a keyed order is applied before the trader's other requests. A bridge of 0.4.0 takes no part in the exclusion.

One run per reveal mode sent each of 600 keys to three bridges, which were paused at random for up to 6 s. Every key filled once. With one bridge per key and no pause,
500 orders in escrow mode took 0.16 s at the median and 0.58 s at the 99th percentile, on a busy machine.
