# A review of the last changes of 0.6.0

A model that wrote none of them read the commits after 4920b5a0, up to a223250a, and the adaptations of the two independent checks, which are not in this tree.
It asked whether each edited test is as strict as before, and whether the production changes can give a wrong result. It found no defect in the product.

## Tests

| Change | Verdict |
|---|---|
| 06de0f94: `TestDerivedReads` and `proof.test.ts` allow equal batch times | As strict. The old assertion was wrong, and both still expect one exact batch. The Go test now also checks the trade's time |
| 06de0f94: a reveal window of 2 s in the tests of the archive, S3, the index, signals, a restored network, the FIX feed, joined reads and the broker example | Their assertions are unchanged, and none concerns the window. They no longer show by the way that a client reveals within 150 ms; the promise check and the benchmarks do. Those of `cmd/kiwara` that need no S3 server also passed once with 150 ms |
| 06de0f94: the same window as the default of `clustertest.Start` | It changed the timing of four fault tests that send no order, and which its journal entry does not name. **Restored:** `TestEveryNodeRecoversFromItsFault`, `TestFloodingGatewayIsSuspendedWhileBatchesSettle`, `TestMatchersBehindTheLedgerWait` and `TestOneAdminListenerAnswersForTheWholeNetwork` |
| 06de0f94: the console's call lasts an hour, then 4 s | As strict. It still sees the banner appear, and disappear by time |
| 46b71c94: six CPUs instead of three for four fault benchmarks | **Less strict.** It followed one failure, an honest trader's fee in `faults/gateway-down`, whose cause is only inferred. The six CPUs stay, because a stage needs 20 GiB and starvation is not reproducible. See [below](#the-fee-on-starved-cpus) |
| 46b71c94: more CPUs for `go/test` and the TypeScript tests | No assertion, limit or workload changed. The tests meet less accidental contention, which none of them specifies |
| 930c4b2f: `Close` before the report of a forged settlement | As strict. The first reported error must still be the failed verification, so one from `Close` cannot pass |
| acb5203e: no sleep in `fixtest.Connect` | Stricter |
| 5f5888ae: five seeded bugs of the simulator | The same mutations under new receiver names |
| d76b2b32: three regenerated fixtures of rules 5 | Justified, since those rules were unreleased. The snapshot differs only in two digests of its header. The random batches are digests, so only the reference model vouches for them; it shares the new encoders, which `records_extended.hex` pins for Go and TypeScript. No fixture of rules 1 to 4 changed |
| a59852aa: the status test drops the evidence format of 0.3.0 | It follows the deleted code. The duplicate and the order are still checked |
| 6fe7eced: `x25519_test.go` deleted, and another error text | The package is gone. A point of small order must still fail |
| 93f106f4: `{100, 1, 25}` became `{400, 4, 25}` in the heap's growth | As strict. The old case has its new value in another test |
| a101d77e, 19d77beb: the overload model gains a ledger | Only additions. With `ledgerCapacity` 0 the model is the old one, and no limit or seed changed |
| 12bdd065: the light client's test in TypeScript | It keeps the old case, and adds one |
| b912438a: two error texts | Stricter |
| f4273c91, a074a9db, b85cfa73, 106795bb | Only names changed in their tests |
| b51988df, e0abed75, 24577f8a, 446e970f, d93cdf80, bf351c09 | Only additions |
| 118c0181: the CLI's and the REST bridge's tests | Additions, and one stricter pattern |
| 81e16922, 865ec281 | Each is reverted exactly by the next commit |

### The independent checks

| Change | Verdict |
|---|---|
| Script 206 counts the gateway's queue as pending | **Less strict,** as [its record](bug-scripts-0.6.0.md) says: about 7,500 envelopes reach the matchers instead of 93,000, so its pass says little. Its limit of 5 s is unchanged. `TestSharesOfChunksFromBeforeAnOutageAreReadAtOnce` is the deterministic test of that bug, and failed when I removed the fix's expectation |
| Script 406 runs under rules 4 | The same checks, but no evidence for rules 5 |
| The other scripts: archive stores, the amendment window, the padding and a stop by SIGTERM | They change the setup only, so that it reaches the old trigger |
| The venue check's corrections *log*, *call* and *filter* | Each follows from the manual or `queries.proto`. The model still expects exact records |
| Its corrections *flag* and *scope* | They follow the product where the manual was silent or said otherwise: it put `not_authorized` before any other failure. Neither behaviour lets a key exceed its scope. `market-rules.md` now states both |
| The final replay of `random-32-ledgers` | The old one was wrong: it stopped every replica of a shard. The new one keeps a replica of each and requires the whole history. That node can also give another shard a second replica, so with over three nodes not every answer comes from one disk. The failed seed 301 was not repeated |

### The fee on starved CPUs

The failure had two possible causes: the load generator waited for a CPU, which is [limit 409](bug-409-fees-after-an-outage.md#why-no-fix-is-possible), or the matchers' snapshot coincided with the gateway's fault, which would be a bug.
`TestGatewayFaultDuringAStallOfTheMatchersChargesNoHonestTrader` tests the second in virtual time. It kills, pauses or partitions a gateway at 14 offsets around a stall of all matchers for 1.3 s, without free incidents.
Seeds 1 to 20 charged nobody. Under rules 1, which charge without evidence, the pause and the partition fail. The kill makes no reveal late, so my first version, which required a late one there too, was wrong.
That supports the inferred cause, and does not prove it. The benchmarks were not repeated on three CPUs.

## Production code

| Change | Result |
|---|---|
| Record extensions (d76b2b32) | No earlier rules can produce an extension. TypeScript decodes only after the proof, so a gateway cannot stop it that way. I suspected the archive's column encoder, which splits records itself; it is right, and `TestRecordsWithExtensionsRoundTrip` keeps it so |
| The proposal timeout (93f106f4) | Eight ranges of one-way delay from 10 ms to 2 s, with none or two voters down, five seeds of 120 s each: the old and the new timer had equal numbers of timeouts, and their blocks differed by at most 0.2%. After f expiries the full timeout applies as before |
| Grouped cut notices (b51988df) | Only a new incarnation can remove a chunk that is in verification, and `applyGroup` stops there. A forged notice costs one round, as before |
| The ledger's reports (a101d77e) | At most 200 a second, against a limit of 320 or more. The state is bounded |
| Probes and disputes under rules 1 and 2 (a59852aa) | Neither enters a block or a result |
| Subkey pacing (446e970f, d93cdf80) | The relay's wait ends 1 s after the last grant, or after a later message's. A waiting order needs no slot, and the heartbeat retries an idle trader |
| The fields of a rejection (118c0181) | Its index is within the caller's own operations, and the catalog is never nil |
| The three splits | No change of behaviour, by reading. No moved method resolves to `Topology`'s method of the same name |

Three limits remain, all found by reading and none tested:

- Two gateways in a row that send undecodable records stop a Go client that does not verify settlements, even if a third is correct. Gateways are trusted for delivery.
- Beside one slow replica, a lying ledger node could choose the delay that the matchers report. Ledger nodes are trusted not to lie.
- After a catch-up, a matcher that always stays a whole batch behind settlement stays unready. It still votes and signs.

## The last three changes

| Change | Result |
|---|---|
| The archive spool (3be28ed7, bug 2341) | No data can be lost. After a success, `handleResult` removes a file only if `isStored` is set for every store, and each flag follows a verified read. Its test fails without the fix |
| The padding (8bd9b84e, bug 2340) | Both SDKs use the same bound of 1,024 free slots, and both tests fail without the fix. The TypeScript test covers only `PaddingChoice`, not its caller. For a first seal, the new condition does not depend on the body. A reseal has the leak below |
| `requireSameColumns` (6022268d) | As strict as before. It ignores only the cell of `BATCH`, and compares the five columns that follow it in 0.6.0. `SINCE_BATCH` does not match its pattern. By reading, against the recorded tables of all six releases |

**A reseal could disclose whether a size class was raised** (since fixed as [bug 2360](bug-2360-reseal-shows-raised-class.md)). After `wrong_epoch`, both SDKs select the padding again, and the used slots then include the envelope's own.
If the free slots have crossed 1,024, one nonce has a narrow and a wide version. With a quota of 1,024, two good-till-time orders went from class 2 to class 1, while three plain orders stayed in class 2. With 8,192 neither changed.
So whoever sees both versions learns whether the body needs more than 24 bytes per slot of its unraised class. I reproduced it by calling Go's `commitToBody` twice, not through an epoch change; TypeScript is by reading.
By reading, the earlier switch at `raisedExpiryBatch` has the same effect on a reseal. A fix would keep the padding of an envelope's first compact version.
