# Bug 3004: `amendment status` ignored a successor that never ran

**Found by** an independent tester of 0.6.0. The command said that nothing was missing for a ledger key's rotation, while the replaced key kept voting.

**Cause.** It checked only the nodes that a survey lists, and a successor is expected only once it votes.

**Fix.** For an amendment that starts a ledger configuration, every matcher that answers, and at least one, must have that configuration or a later one as its voters. Otherwise the command prints the unready replicas.

**Cost.** The command succeeds only once the change of voters has completed.

**Test.** `TestAmendmentStatusWaitsUntilTheSuccessorVotes`.
