# An issuer's `available`, the largest expiry, and a failed write of `amendment list`

**Found by** independent tests of the clients, and of faults that users of similar systems report.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An issuer's `available` was negative | The CLI and REST showed the gateway's difference, which has no lower bound | They show at least 0 | `TestCommands` |
| `amendment list >/dev/full` exited with 0 | Unchecked writes, also in `recover`, `genesis` and `can-stop` | They share a writer that keeps the first error, which fails the command | `TestAmendmentListFailsIfItCannotWrite` |
| An order with the expiry 2^63 - 1 can be listed as good till cancelled | The matchers use that value for "no expiry", and repeat orders from their state in large batches | An open order stores "no expiry" as 0, as snapshots already did. From rules 4 it keeps the largest expiry | `TestOrderKeepsTheLargestExpiry` |

The last was first thought to need a flag in each open order. The other sentinel needs no memory and no new snapshot format.
Rules 1 to 3 keep the old listing, because it is part of their certified results. The order behaves the same either way.

The bound was first applied in the gateway. But the released schema defines that field as `amount` minus `reserved`, and an independent checker that relies on it failed on every read of an issuer. The field is therefore as in 0.4.0.
