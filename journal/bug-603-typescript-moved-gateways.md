# A running TypeScript client did not follow a gateway to its new address

- **Found by** an independent test of the clients across live amendments.
- **Symptom.** After two gateways had moved one at a time, every order was `refused`, and the client still dialed the old addresses 40 s later.
- **Cause.** The session resolved each gateway's URL once, when it was created.
- **Fix.** The fix of [bug 209](bug-209-gateway-address-applies-early.md) covers it: each dial reads the address that is in force from the amended network.
- **Test.** "a gateway's future address is dialed only after its current one" in `sdk/typescript/test/live-amendment.test.ts`.
