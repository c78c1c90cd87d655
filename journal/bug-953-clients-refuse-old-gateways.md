# Bug 953: clients refused gateways of 0.4.0 once rules 4 was scheduled

**Found by** an independent test of the fix of bugs 314 and 700, which caused it.

**Symptom.** With key replacements pending in the network file, submitting `rules_version=4` for a far batch cut new clients off from gateways that were not upgraded yet.

**Cause.** The amendment that selects rules 4 can itself need history confirmations, which a gateway of 0.4.0 does not relay, and their absence failed the `Hello`.

**Fix.** That of [bug 950](bug-950-unconfirmed-amendment-locks-clients-out.md): the client defers the amendment. The gateway must be upgraded before its batch, and then sends the confirmations.

**Cost.** None beyond that of bug 950.

**Tests.** `TestHelloWithAnUnconfirmedAmendmentIsAccepted`, and "a hello with an unconfirmed amendment is accepted".
