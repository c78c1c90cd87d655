# `--in` ignored a pending batch interval, and `rotate prepare` accepted another node's address

- **Found by** the [operator test of the procedures](operator-test-of-procedures.md).
- **Cause.** `--in` divided the duration by the interval in force. The time that `amendment status` prints had the same defect. `rotate prepare` compared `--address` only with that of the node itself.
- **Fix.** Both conversions count each batch with the interval that the confirmed amendments give it. A scheduled amendment does not count, because its confirmation voids the new proposal.
  `rotate prepare` refuses the present or pending address of any node. It compares text, so it does not detect two names of one host.
- **Rejected.** A protocol rule against equal addresses would invalidate amendments that are valid today. `amendment propose --address` stays unchecked, because two nodes that exchange addresses need it.
- **Tests.** `cmd/kiwara/amendment_test.go`, and `rotate_test.go` in `internal/lab/memberchange` for the command.

## A new key's first order

docs/cli.md said that it waits up to 2 s. In `kiwara demo`, the first `order buy` after each of eight `trader add-key` commands took 2.2 to 3.0 s with escrow and 1.7 to 2.2 s with trader reveals.
The next took 0.2 to 0.3 s. The matchers refuse the key for `max_unsettled_batches`, and the SDK's requests for subkeys have backed off to at least 1 s by then. The manual was corrected, and the backoff stays.
