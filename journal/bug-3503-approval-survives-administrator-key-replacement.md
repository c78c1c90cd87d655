# Bug 3503: a stolen key's approval survives the replacement of the administrator's key

An independent tester found it in 0.6.0. Priority 3, because it takes a stolen key and one holder who approves within 24 hours. It is open.

**Promise.** A proposal runs only with M approvals (market-rules.md#roles). An amendment of the administrator's key resets the roles (market-rules.md#key-replacement), which `resetRoles` says "withdraws every pending approval".

If the roles are in their initial state at the amendment, the pending approvals of the replaced key stay. The thief can arrange that state. Once the operators require two approvals again, one holder's suffices for the thief's proposal.

## Steps

1. With the administrator's key, run `kiwara admin grant governance 3`, and `kiwara admin set-threshold governance 2`.
2. With it, run `kiwara admin grant compliance 3 --propose 1h`. The approval is pending.
3. With it and trader 3, propose and approve `admin set-threshold governance 1`. Then run `kiwara admin revoke governance 3`.
4. Replace the administrator's key with `kiwara amendment propose --trader-key 0=PUBLIC_KEY`, and wait for the effective batch.
5. With the new key, run `kiwara admin grant governance 1`, and `kiwara admin set-threshold governance 2`.
6. As trader 1, run `kiwara admin approve ID` with the ID of step 2.

The proposal runs, and trader 3 holds `compliance`. The new key has never approved it.

That happened in 3 of 3 runs. The control leaves out step 3. Step 6 then gives `approval_pending`.

## Cause

`registry.resetRoles` returns at once if `Roles.IsInitial`. Only the `set_role` actions after that check withdraw approvals.

## Suggested fix

It changes results, so it needs a new rules version. Return early only if no proposal with a future deadline is pending either. Expired proposals must not count, because a restored state may lack them.
A replacement of any other holder's keys keeps its approvals too (read, not run), so consider withdrawing them in `replaceKeys`.

`TestAmendmentOfTheAdministratorsKeyWithdrawsApprovalsUnderInitialRoles` is expected to fail.
