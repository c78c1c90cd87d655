# Bug 850: a replaced ledger process can still be a witness

**Open. Found by** reading, during the fix of [bug 792](bug-792-new-ledger-key-with-dead-sibling.md). Not run on processes.

**Symptom.** A ledger process and one sibling stop before the effective batch of its new key. The successor and the third replica settle later batches, and stop. Restored matchers accept the previous key, and end their survey with the two stale nodes.

**Cause.** The previous process's disk is intact, so it acts like a restored backup of its node. One that holds the effective batch no longer answers matchers, but still confirms a rebuilt sibling.

**Why it is not fixed.** The matchers see the same answers in an ordinary restart with one dead replica, within `max_unsettled_batches` before the effective batch. Waiting would halt that restart.
A fix must hear both processes of one node at once, and the transport has one link per node. None was attempted.

**Test.** `TestPreviousProcessThatMissedItsReplacementIsNoWitness` is expected to fail.
