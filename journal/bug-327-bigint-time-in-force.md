# A bigint time in force made a whole envelope malformed

- **Found by** an independent test of the SDKs.
- **Symptom.** In TypeScript, `timeInForce: 2n` without `expiryMs` was accepted, and it and a valid cancel of the same task ended as `malformed`. With `expiryMs` it was wrongly refused.
- **Cause.** The range check accepts a bigint, and `writeOrder` then compared it with a number by `===`. The packed encoding had three such comparisons.
- **Fix.** All four call `isGoodTillTime`, which compares by value. It has no cost.
- **Test.** "a bigint time in force is validated and encoded like a number" in `sdk/typescript/test/queue.test.ts`.
