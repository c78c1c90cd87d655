# The console showed untrue outcomes, prices and node states

Found by an independent test of the console in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| "no fill; now 2950 cancelled" after 50 lots had filled | Only the remainder was updated | The line gives the total of the fills |
| After a long disconnection, "Last" replayed old prices under a current batch number | The stream resumed where it had stopped, and every batch replaced the book | After more than 25 missed batches the panel loads the current book, which older batches cannot replace |
| A stopped demo's nodes stayed green. A replaced one's controls acted on the new network | The last status stayed on display | Links are "unknown" and the demo's controls are hidden while the gateway does not answer. Another network leaves only the banner |
| A reload lost "Cancelling…" | The mark was not stored | The tab stores it until earlier envelopes have settled or expired |
| "No recent batch has traded" while offline | Nothing loaded looked like nothing traded | The panel says that it waits for the gateway |
| A suspended matcher was shown as down | A gateway reports both as disconnected | `NetworkStatus` lists `suspended_matchers`: those whose link is up |

- **Cost.** After a reload, an order whose cancel was lost cannot be cancelled again in that tab for about 35 batches.
- **Tests.** In `web/test/console.test.ts`: "the outcome includes later fills", "the last price after a long disconnection", "a disconnected console claims no state", and "a matcher that is down is told apart from a suspended one". `TestNetworkStatusListsSuspendedMatchers` covers the gateway.
