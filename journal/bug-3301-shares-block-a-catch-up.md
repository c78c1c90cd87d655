# Bug 3301: a matcher did not catch up after its full disk was extended

**Found by** an independent tester of 0.6.0, with faults at full load.

**Symptom.** After 80 s of a full disk at the peak, the matcher cleared no further batch. If two others then stopped, settlement halted although five ran.

**Cause.** A matcher expects its peers' shares in proportion to the chunks that it accepts and the cuts that it finalizes. With a full disk it does neither, so it read about 1 MB/s of shares from each peer at 80 KB/s.
They queued ahead of the snapshot offers and chunk responses that it needed. [Bug 206](bug-206-shares-throttled-after-outage.md) had the same cause: the limits depended on the receiver's own progress.

| Option | Result |
|---|---|
| Raise the expectations before a chunk is dropped or deferred | Not built. It covers two triggers, and not a matcher that never gets the chunks |
| Close a connection whose frames have waited for seconds | Not built. The next connection has the same debt and backlog, and closing ends a snapshot's download |
| Discard the excess unread | Not built. A liar could make a node decrypt without bound |
| Expect what more than f matchers send | Chosen. One of them is correct, so the evidence needs no state of the receiver |

**Fix.** Once a matcher's frame has waited 10 ms, the limiter takes the largest debt that more than f matchers have in each row that grows with the load. It grants every matcher twice that, and the row's burst.
The debt alone would admit one frame per poll, about 100 a second.

**Cost.** While a correct peer exceeds a limit, a liar may send as much as that peer. Two liars alone gain nothing. No format or protocol changes.

**Tests.** `TestMessagesOfUnseenChunksFormNoBacklog` had a delay of 37 minutes without the fix, and has less than an interval with it. `TestTwoFloodersGainOnlyWhatACorrectMatcherSends` bounds the cost.
On real processes at 15,000 envelopes/s, with two other matchers killed, 20 batches settled 4 s after the extension, where 0.6.0 settled none in 45 s (one run, on a busy machine).
