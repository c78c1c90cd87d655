# Bug 215: a node that had missed a key replacement suspended correct matchers

**Found by** reading, and seen on real processes in an independent test of upgrades.

**Cause.** A new connection delivers the first eight live amendments before other messages. In a network with more, a node that lacked a later key replacement took the peer's certificates for forgeries.

**Fix.** Each update already names the sender's number of amendments. While that exceeds its own, a node drops the peer's other messages, which the protocol repeats. So that a node which cannot adopt an amendment still hears its peers,
that ends 1 s after the connection or the last adoption. A liar that claims more amendments silences only itself; exempting it from suspension instead would have let it send invalid messages for free.

**Tests.** `TestCoreGetsNoMessageOfAPeerWhoseAmendmentsAreOnTheirWay` fails without the fix, and `TestPeerThatNeverSendsItsAmendmentsIsHeardAgain` covers the bound. It was not repeated on real processes.
