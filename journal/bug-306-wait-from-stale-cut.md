# "No effect" was concluded through a stale gateway

- **Found by** an independent test of the clients under a site partition.
- **Symptom.** `WaitForEarlierEnvelopes` returned after 0.4 s, and the order opened one batch later. The FIX bridge rejected an order that then filled, and one REST key traded twice.
- **Cause.** The wait ended 35 batches after the cut that the gateway named at the call. A gateway can be behind by any number of batches.
- **Fix.** Both SDKs count from a certified cut whose time is after the call, and which is not the first that they see (`cutBound`). The bridges and the console use that wait.
  A comparison with the local clock alone fails if that clock is behind, so each cut's time also raises the estimate of the call's time.
  With such a clock, the wait ends early only if an old series of cuts arrives at the network's own pace for all of it.
- **Cost.** One more batch. The wait does not end while the network is stopped, and a clock that is ahead extends it by its lead.
- **Tests.** `testWaitThroughStaleGateway` and `TestCutBoundIgnoresOldCutsWhateverTheClock` in `client`, and `sdk/typescript/test/stale-gateway.test.ts`.
