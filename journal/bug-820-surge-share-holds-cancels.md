# Bug 820: after a short stall, a market maker's cancels waited, and its quotes traded

**Found by** an independent attempt to break the fix of [bug 406](bug-406-flood-refuses-small-traders.md), which had caused it. It was never released.

**Symptom.** Two ledger nodes paused for 1.25 s while a maker requoted within its quota. A cancel that it sent after the pause took 0.7 to 1.35 s instead of 0.14 s, and 9 of 10 such quotes traded.

**Cause.** From a backlog of 3 intervals, any cut well above the recent mean lowered every share to 64, for 8 intervals. One large envelope put the client in debt, so it sent nothing, and never learned that the share was open again.

**Fix.** The share falls only from 8 intervals, where 0.4.0 refused every order, and that credit is valid for one interval, as a stall's is.

**Cost.** A flood is limited 5 intervals later. Bug 406's tests of refusals and its reproduction still pass. Two tests of that fix asserted the earlier threshold, and now assert this one.

**Test.** `TestSurgeLowersNoShareBeforeOrAfterAStall`. In both variants of the reproduction, 0 of 5 quotes trade.
