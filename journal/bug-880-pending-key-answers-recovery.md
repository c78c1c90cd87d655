# Bug 880: processes with pending keys answered each other's recovery requests

**Found by** a test of the fix of bug 203 on real processes, which halted twice although the simulated one passed.

**Cause.** The new processes of several key replacements start before their effective batches, and link to each other. Each counted the others' empty answers as those of the matchers in force, and never asked those.
So they did not know that it abstained. By reading, it could also have derived the end of its abstention from too old a view.

**Fix.** A process answers no recovery request while its own recovery is incomplete and its key is pending. Requests are repeated until they are answered.

**Cost.** A new key's process with an empty disk answers only once it has fetched the chain up to its effective batch.

**Test.** `TestVoterWithAPendingKeyAnswersNoRecoveryRequest`.
