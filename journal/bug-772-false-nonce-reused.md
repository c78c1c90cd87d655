# Bug 772: a client ID caused a false `nonce_reused`

- **Found by** an independent test of rules 4.
- **Symptom.** An envelope got the final `nonce_reused` although no unexpired envelope held its nonce. The SDKs do not reuse nonces, so only other clients saw it.
- **Cause.** Both cases came with the fix of bug 304. A nonce entry with a client ID had its lifetime extended to `max_expiry_batches`, and the search for a used nonce read the same field.
  An overtaken copy also counted as the holder of its nonce within its batch.
- **Fix.** The client ID has its own lifetime, and only an envelope that is not overtaken claims a nonce.
- **Cost.** One more byte per client ID in a snapshot of rules 4, and no more memory.
- **Tests.** `TestClientIDDoesNotExtendTheUseOfANonce` and `TestOvertakenCopyDoesNotUseItsNonce`.
