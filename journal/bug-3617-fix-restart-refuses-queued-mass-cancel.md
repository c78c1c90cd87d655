# Bug 3617: a mass cancel that an engine queues during a restart of the FIX bridge is refused

- **Found by** an independent tester, on real processes with the later fix of 1020. **Priority** 3: the answer is true, but the orders stay open, and no page warns of it. 0.6.0 does not have it.
- **Promise.** L1. docs/fix.md "Resent requests" and the entry of 1020 state this cost only for "an order that your engine queues while the bridge is down".
- **Symptom.** After an orderly restart from the same directory, the queued OrderMassCancelRequest got a BusinessMessageReject, "may be a duplicate", and no OrderMassCancelReport. The order stayed open.
  A risk control that cancels everything when its connection drops sends exactly this message. A single cancel from the same time executes.

## Steps

1. Open an order through a bridge without `--cancel-on-disconnect`, and stop the bridge with SIGTERM.
2. Queue a mass cancel, and start the bridge.
3. Log on without ResetSeqNumFlag, and answer the ResendRequest with the mass cancel and PossDupFlag.

The script is `bug-3617-fix-restart-refuses-queued-mass-cancel`.

**Runs.** 2 of 2. **Control:** if only the connection ends, the order closes. On 0.6.0 it also does after the restart.

## Cause

`handleLogon` in `internal/frontend/fix/rejections.go` raises the horizon after every restart, and `checkResend` applies it to mass cancels too. By reading, the same holds for a MassQuote that only withdraws quotes.

## Suggested fix

Execute such a mass cancel for the orders that arrived before its time, which it was meant to close, unless the start has found an old copy. That cannot trade or close a later order.
Otherwise name mass cancels, replaces and quotes in the manual's sentence and in the changelog.
