# Bug 741: a peer's messages reached the core before its amendments

**Found by** an independent test of the operator's tools. A ledger node with an abandoned plan started, and every running matcher stopped signing until it was restarted.

**Cause.** The transport sends on a link before the event loop has handled its connection, so an announcement of the plan's placeholders preceded the amendments that would have made the matchers ignore it.
Two twins, by reading: the relay passed on the messages of a peer that was not connected, and the daemon's membership saw announcements before the relay had filtered them.

**Fix.** The receiver decides, so the sender's release does not matter. `governance.Gate` holds a peer's messages until it answers a probe, which is an update with an amendment of sequence 0.
Release 0.4.0 ignores that amendment, and answers after it has sent its own. Later releases answer unasked. There is no timeout. The membership now runs inside the relay.

**Not changed.** A matcher still keeps the highest batch that a ledger node has announced, also after that node is emptied. If the matchers were rolled back, that announcement may be the only evidence of a certified batch, and forgetting it could give the batch a second result.

**Cost.** A new link to a peer of 0.4.0 carries its other messages one round trip later. The simulator has no `Gate`, because its links reorder messages.

**Tests.** `TestMessageThatPrecedesThePeersAmendmentsWaitsForThem` and `TestGateRepeatsALostProbeAndBoundsTheHeldMessages` in `internal/node/governance`.

**Later amendments of 0.4.0.** Such a peer sends only its first eight amendments before the answer, and later ones only while the receiver reports a lower count. Its recovery could thus follow its announcement, or never arrive.
If a peer has sent no probe, the gate now reports only the amendments that it has received on that link, and opens once it has them all.
That delays a new link to a peer of 0.4.0 by up to 100 ms for each further eight amendments. `TestGateWaitsForTheLaterAmendmentsOfAPeerOfRelease040` shows it.
On real processes, with 17 amendments, a rolling upgrade and then a ledger node of 0.4.0 with an abandoned plan, settlement stopped before this change, and continues with it.
