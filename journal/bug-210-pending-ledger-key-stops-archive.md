# Scheduling new ledger keys stopped the archive

- **Found by** an independent test of changes to a running network.
- **Symptom.** With new keys scheduled a day ahead, `archived_batch` stayed at 40 while the network reached 391.
- **Cause.** A seal was verified with the signer's key after every amendment, so a node rejected its own segments.
- **Fix.** A seal is valid under the key as of the batch that the node has reached, or a later one. The same holds for a revocation.
- **Rejected.** The key as of the segment's batch: a stolen, replaced key could then seal old segments for ever. A tool that knows no batch still accepts only the last key, and verifies the certificates otherwise.
- **Test.** `TestSealIsValidUntilTheReplacementOfItsKeyTakesEffect`.
