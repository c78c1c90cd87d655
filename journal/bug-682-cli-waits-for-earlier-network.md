# Bug 682: the CLI waited for a batch of an earlier test network with the same ID

An independent test of the clients found this regression of the fix of bug 316. On a busy stream, the SDK verifies a cut only every 30 s,
so `kiwara market watch` stored batch 129 with cut 9. A new network between those batches looked like a lagging gateway of the old one.

A command now asks for a certified cut each second while its settled batch is above the last one. The gap that remains is about a second
of batches, which the next command waits out. This machine's clock is no substitute for the cut's time: if it were behind, reads could go back.

Cost: at most one query and one certificate check per second in a long-running command.

The SDK's [seen cut](seen-cut.md) has since replaced that loop and its test. It follows every result certificate, and the gateway compares it, so no gap remains.
