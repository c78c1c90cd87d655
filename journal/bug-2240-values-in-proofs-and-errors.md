# Bug 2240: values missing from printed proofs and from two errors

The [release test](release-test-0.6.0.md) found three outputs that omitted or misstated a value. None affected a result.

| Command | Before | Cause and fix |
|---|---|---|
| `proof verify` | No details for a rejection, a closure, a key or a limit, although the file proves and discloses them | `describeRecord` had no case for those kinds. It now has |
| `audit --export holders --asset SHRE` | `in batch 256: asset "SHRE" is not registered as of batch 0` | The audit's catalog has no batch. The export sets it, and drops its own prefix |
| `statement --from 100 --to 50`, and `GET /v1/statement` | `--from is after the end of the range` | The error now names both bounds |

`TestProofsPrintRejectionsClosuresKeysAndLimits`, `TestRestrictedAssetFromListingToRegister` and `TestReadsAndProofs` each fail without their fix.

The other option for proofs was to print every kind from its protobuf message. That would rename the fields that `--json` already has, so outcomes and the rarer kinds still show only their type.
