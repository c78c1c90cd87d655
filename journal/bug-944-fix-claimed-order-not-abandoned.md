# `--cancel-on-disconnect` missed a claimed order whose cancel had failed

**Found by** reading, during the fix of bug 737. Only a unit test has shown it.

**Cause.** A disconnect abandoned the orders up to the last request ID, and the OrderID of a claimed order can be above that.

**Fix.** The state stores the request ID of each claim, and that decides for a claimed order.

**Cost.** One optional field in the checkpoint.

**Test.** `TestClaimedOrderIsAbandonedAfterItsCancelFails`.
