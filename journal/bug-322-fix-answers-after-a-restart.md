# A restarted FIX bridge panicked, or answered from an old state

**Found by** an independent test of suspected client errors.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A panic at the first report, through a gateway that was behind a listing | The catalog lacked the order's instrument | The bridge listens only once its catalog has every instrument of its journal | `TestRestart` |
| OrdStatus New for an order that had filled 5 s earlier | The bridge listened before its stream had caught up | It listens only once it has applied the trader's last records from before the start | `TestRestart` |
| `unknown_order` for a lost cancel of an open order | The bridge made up that code when a later replace succeeded | The Text names the replace | `TestCancelThatAReplaceOvertakesNamesThatCause` |

Waiting for the stream to reach the settled batch was the first plan. An idle stream has one batch in ten, so the bridge reads the history for the last batch with records instead.

**Cost.** No logon, and so no cancel by the initiator, is possible during the catch-up. `--cancel-on-disconnect` does not wait for it.
