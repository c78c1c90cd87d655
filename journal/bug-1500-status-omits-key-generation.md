# Bug 1500: a status did not say which key of a ledger node it meant

**Symptom.** A ledger key was replaced, and its new process was not started. The matchers listed `ledger:1` in `unready_replicas`, while `kiwara status` showed `ledger:1` as ready: that row was the previous process.
With both processes running, the table had two rows with the same node and name. The manual sends operators to both outputs, and `can-stop --generation` needs the number that neither showed.

**Cause.** The text of a `node.ID` omits its generation, so that directory names and amendments stay as they are. Error messages use `Describe`, but these two outputs used the text.

**Fix.** Both use `Describe`. The table reads the generation from a ledger node's details.

**Rejected.** Putting the generation into `MarshalText` would change `node` in every status, by which scripts and `can-stop` select a node.

**Test.** `TestStatusesNameTheKeyGenerationOfALedgerProcess` failed on its first assertion before the fix.
