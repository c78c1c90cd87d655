# Bug 977: a keyed transfer's handle resolved to `expired` although its key had paid

**Found by** an independent test of the recovery tools, as a lead. It is the twin of bug 907.

**Symptom.** One request with a key paid, and the envelope of another was lost. The second one's handle resolved to `expired`, which permits a retry. Under a new key that retry pays again.

**Cause.** A handle names an envelope, and nothing in it gave the transfer's movement ID.

**Fix.** The bridge adds the movement ID and the request's time to the handle, as one more ID prefix, which every parser accepts. If the envelope had no effect, `/v1/resolutions` reads the trader's movements since 24 hours before the request from two gateways.
If one is a debit with that ID, it answers `applied` with that batch.

**Limits.** A different transfer with the same key also counts, unless the envelope itself got `movement_id_conflict`. A request that is pending at another bridge can still pay later. `kiwara resolve`, the SDKs and bridges of 0.4.0 describe only the envelope.

**Cost.** Such a resolution reads a day's movements twice, and gets 503 without a second gateway's answer. With the added prefix, an envelope that was rejected as `nonce_reused` resolves to `expired`.

**Test.** `TestKeyedOrderOfAnotherBridge`, "a handle resolves to the other bridge's transfer".

## Again in 0.6.0

d5223ea3 deleted this fix. [Bug 907](bug-907-keyed-handle-hides-other-copy.md#again-in-060) describes its successor, which `TestKeyedHandleResolvesToTheEffectOfAnEqualRequest` tests.
