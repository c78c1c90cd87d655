# Bug 608: a damaged file of amendments kept a matcher from starting

**Found by** an independent test of the operator's tools. After a key replacement and one flipped bit, every start failed on the snapshot's certificate.

**Cause.** The certificate was verified with the genesis keys, although the snapshot holds the amendment with the new key.

**Fix.** If the certificate fails, the matcher adopts those of the snapshot's amendments that a quorum has signed, and verifies it again. Audits and plans read a matcher's snapshot through the same function.

**Cost.** None measured.

**Test.** `TestMatcherRestoresASnapshotOfAReplacedKeyWithoutItsAmendments`.
