# Bug 1043: clients of 0.4.0 cannot follow a matcher's key replacement under rules 4

**Found by** an independent test of the operator's tools.

**Symptom.** After the amendment to rules 4 and the replacement of three matcher keys, the CLI of 0.4.0 refused the published network file. With one replaced key, 2 of 4 transfers settled without an acknowledgment.

**Cause.** The Go SDK of 0.4.0 ignores an amendment that it does not know, and all later ones. The changelog said so, but also that those clients keep trading.

**Why no fix is possible.** The code is that of the released client, and no node can make it trust a new key without an amendment that it adopts. The upgrade steps and the manual now say to upgrade the clients before a member changes.

**Test.** None, because the fault is in the released client.
