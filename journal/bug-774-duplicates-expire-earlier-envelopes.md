# Bug 774: the benchmark's duplicates made market makers' envelopes expire

- **Found by** a search for the cause of 0.003% failed operations, all of market makers, in one of three runs of `peak.json`.
- **Cause.** The load generator signs 0.1% of the envelopes for a second gateway too, without the trader's earlier ones. If that copy makes an earlier cut than they do, rules 4 let them expire (bug 304).
  Mostly market makers have several envelopes in flight. An SDK that changes its gateway resends all pending envelopes, in order.
- **Fix.** The generator sends such a copy after its original has settled. Other duplicates still leave with their originals.
- **Measured** with one market maker at its usual rate and `duplicate_share` 0.1, one run each: 471 operations (0.30%, none of other traders) expired before, and none afterwards in either reveal mode.
  Before the fix, none failed with a share of 0 or 0.001.
- **Wrong guesses.** Reading found no reordering of one connection's envelopes in the SDK's queue or signer, or in the gateway's intake or screening. The quota of bug 333 only delays envelopes.
- **Not explained.** Scaled to 0.001, this gives the reported 0.003%, but it fails cancels too (0.24%), and the reported run failed none. Its reasons were not kept.
  The one path found that spares cancels is the SDK's refusal during a declared overload, whose code is that of 0.4.0. So that run may have had a brief overload instead.
- **Cost.** A market maker's duplicate rarely shares a batch with its original.
- **Test.** `TestDuplicateDoesNotOvertakeAnEarlierEnvelope`.

In three later runs of the peak workload, at b663732b, nothing failed. Since this change, no benchmark sends a duplicate that overtakes its client's earlier envelopes; the matchers' tests cover that case.
