# A starting gateway waited for a removed ledger node

- **Found by** an independent test of changes to a running network.
- **Symptom.** After ledger:0 was replaced and revoked, a gateway that restarted while three matchers were down served no reads, although every replica ran.
- **Cause.** Its watermark copied the hosts at its creation, before the stored amendments were adopted, and dropped a host only on that host's own announcement.
- **Fix.** That of [bug 108](bug-108-stale-read-during-move.md): the watermark derives the hosts that may have settled a batch from the amendments at each use, and drops a placement once a later one has taken over.
- **Rejected.** Adopting the stored amendments earlier. With the old watermark, that would have given every restarted gateway bug 108.
- **Test.** `TestHostThatALaterAdoptedAmendmentRemovesIsNotAwaited`.
