# Clients adopted an amendment that replaced matcher keys had signed

- **Found by** an independent test of the SDKs.
- **Symptom.** After three matchers had new keys, a mock gateway sent an amendment with the three old keys' signatures and two current ones. TypeScript adopted it in both formats, and Go in that of 0.3.0.
- **Cause.** The sender chose the batch whose keys verify an amendment. TypeScript did not require `key_batch` to rise, and the older format's `effective_batch` could precede every live amendment.
- **Fix.** TypeScript checks the order as Go does. Both refuse a gateway's amendment of the older format if a live amendment replaces a signer's key.
  Nodes had the same weakness, and now take an amendment with a replaced signer only from a block, their own files, or f + 1 matchers.
- **What remains.** A client still accepts the keys as of the `key_batch` of the last amendment that it knows. If several replacements were submitted before the first took effect, that includes all of their old keys.
  A valid amendment that was submitted during that notice has exactly the same form, and 0.4.0 has finalized such amendments, so a client cannot refuse one without refusing the other.
  Requiring f + 1 signers with unreplaced keys fails for valid amendments once five replacements are pending. Closing it needs confirmations by the new keys, which is a new format.
  Any amendment of a member after the last effective batch, added to the network file, ends it. `TestAmendmentOfKeysThatWereReplacedTogetherIsRefused` shows it, and is expected to fail.
- **Cost.** A node that reaches no f + 1 matchers learns such an amendment later.
- **Tests.** `TestStoredAmendmentOfAReplacedKeyIsRefused`, `TestAmendmentOfAReplacedKeyNeedsThreeMatchersToSendIt`, and "an amendment cannot select keys that an earlier one has replaced" in `live-amendment.test.ts`.
