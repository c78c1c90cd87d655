# Clients adopted an amendment that replaced matcher keys had signed

- **Found by** an independent test of the SDKs.
- **Symptom.** After three matchers had new keys, a mock gateway sent an amendment with the three old keys' signatures and two current ones. TypeScript adopted it in both formats, and Go in that of 0.3.0.
- **Cause.** The sender chose the batch whose keys verify an amendment. TypeScript did not require `key_batch` to rise, and the older format's `effective_batch` could precede every live amendment.
- **Fix.** TypeScript checks the order as Go does. Both refuse a gateway's amendment of the older format if a live amendment replaces a signer's key.
  Nodes had the same weakness, and now take an amendment with a replaced signer only from a block, their own files, or f + 1 matchers.
- **What the first fix left.** A client still accepted the keys as of the `key_batch` of the last amendment that it knows. If several replacements were submitted before the first took effect, that includes all of their old keys.
  A valid amendment that was submitted during that notice has exactly the same form, and 0.4.0 has finalized such amendments, so a client cannot refuse one without refusing the other.
  Requiring f + 1 signers with unreplaced keys fails for valid amendments once five replacements are pending. Closing it needs confirmations by the new keys, which is a new format.
  Any amendment of a member after the last effective batch, added to the network file, ends it.
- **Cost.** A node that reaches no f + 1 matchers learns such an amendment later.
- **Tests.** `TestStoredAmendmentOfAReplacedKeyIsRefused`, `TestAmendmentOfAReplacedKeyNeedsThreeMatchersToSendIt`, and "an amendment cannot select keys that an earlier one has replaced" in `live-amendment.test.ts`.

## Keys that were replaced together

The first fix rejected the rule of f + 1 unreplaced signers because valid amendments can break it. But they need not: effective batches rise, so an amendment that waits until
earlier replacements have taken effect is delayed by little more than the minimum notice.

- **Fix.** Both SDKs require f + 1 signers whose keys are not retired. A key is retired if the network file replaces it, or the client has certified the batch of its replacement.
  A client with an older file therefore still follows any history of 0.4.0. `amendment submit` refuses what clients would, and a network file includes any such amendment.
- **Twin.** Replaced keys could sign a recovery with the sequence number of their own replacement, which dropped it, even from a file with the later amendment that the docs advised. The same rule covers that.
- **Cost.** At most five replacements can be pending, and from the third on the choice of signers matters. A client needs a new network file if its own replaces three or more signers of an amendment that it lacks.
  That takes an amendment that 0.4.0 finalized or a recovery during such a notice, or a live amendment from before three key replacements of 0.3.0. The error says so.
  A rotation of all seven keys takes two stages, where 0.4.0 accepted all in advance. A test script that submits them all with the signatures of matchers 0 to 4 is now refused at the fourth. With five keys and matchers 2 to 6, every submission passes.
  Without the refusal at `submit`, such an amendment would disconnect the clients that loaded a file during the rotation.
- **Limit.** The rule counts approvals, not confirmations, of which a gateway holds any three. Three replaced keys can confirm an amendment that a correct operator really signed and nobody submitted.
- **Tests.** `TestAmendmentOfKeysThatWereReplacedTogetherIsRefused`, `TestKeysThatAGatewayReportsAsReplacedRetireWithTheirBatch`, `TestReplacedKeysCannotUndoTheirReplacementWithARecovery`,
  `TestSubmitRefusesAnAmendmentWhoseSignersAreBeingReplaced`, and their counterparts in `lost-amendment.test.ts`.

## Amendments that nobody submitted, from rules 4

- **Fix.** If fewer than f + 1 of an amendment's confirmations have unretired keys, both SDKs need f + 1 [history confirmations](bug-700-client-adopts-abandoned-plan.md) by such keys. New keys sign those too, so a finalized amendment always gets them.
- **Cost.** While a client's file lists four pending replacements, it adopts such an amendment only if all three other matchers have confirmed it to its gateway.
- **Tests.** `TestAmendmentThatReplacedKeysConfirmNeedsHistoryConfirmations`, and its counterpart in `lost-amendment.test.ts`.

## Why no fix is possible before rules 4

Nodes of 0.4.0 keep any three confirmations of a finalized amendment, also those of keys that are then replaced, and send nothing else. The forged amendment has the same bytes as if it had been submitted.
`TestAmendmentThatReplacedKeysConfirmIsRefusedBeforeRules4` is expected to fail.
