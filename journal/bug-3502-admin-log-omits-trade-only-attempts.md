# Bug 3502: the admin log omits a holder's operation under a trade-only key

An independent tester found it in 0.6.0. Priority 3. It is open.

**Promise.** "Each operation of a role from one of its holders adds an `admin_action`", and "failed operations are logged too, unless they or their proposal exceed the limit per batch" (market-rules.md#roles).

Whoever has a holder's trade-only key can try administrative operations. They fail, but the other holders find no trace of the attempts in `kiwara admin log`.

## Steps

1. As the administrator, run `kiwara admin grant operations 1`, and `kiwara admin set-threshold operations 2`.
2. As trader 1, add a key with `kiwara trader add-key PUBLIC_KEY --trade-only`.
3. Run `kiwara market resume ACME-USD` as trader 1 with that key. A batch rejects it as `not_authorized`.
4. Run `kiwara admin log`. It has no `set_halt`.

That happened in 3 of 3 runs. In the control, step 3 uses the full key. It gets `not_authorized` too, for lack of approvals, and the log has that entry.

## Cause

`traderRun.checkOtherOperation` refuses the operation in step 1 of the batch. Only step 4 writes the log, and the operation never reaches it.

## Suggested fix

It changes results, so it needs a new rules version. Pass a role's operation under a trade-only key to step 4 as already refused, and log it there if its sender holds the role. Count it against the limit per batch, so that such a key cannot fill the log or use up the full key's allowance.

`TestHoldersOperationUnderATradeOnlyKeyIsLogged` is expected to fail.
