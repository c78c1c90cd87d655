# Bug 333: a client that was too old reported an invalid signature

An independent test of upgrades saw a client of 0.3.0 report `signature of matcher 0 is invalid` after a key replacement that it could not apply.
That release cannot be changed. The current SDKs had the same mistake for a later kind of amendment, and now add that they are too old, and for which amendment.

Tests: `TestClientThatIsTooOldForAnAmendmentSaysSo`, and `lost-amendment.test.ts`.

The second part, found by reading, is open: a client that connects just after its quota was raised uses it before the matchers do, and gets `over_quota`.
`Authenticated` does not say how old the quota is. `TestQuotaThatWasJustRaisedIsNotUsedYet` is expected to fail.

## A quota that was just raised

The gateway now also reads a trader's own quota as of `max_unsettled_batches` earlier, and announces the lower value. The client learns the higher one from its two readings, as it does while connected.
The cost is a second ledger read at the login of a trader with its own quota, which waits at most one batch interval. `TestRaisedQuotaIsAnnouncedOnceVerdictsUseIt` replaces the expected failure.

Two processes that share a quota cannot count each other's unacknowledged envelopes, which are sealed and may be at different gateways. Their `over_quota` is true.

## A quota that was just lowered

Both SDKs now lower their quota when the settlement stream has its `limit_changed` record, several batches before verdicts use it. Before, they learned it from an `over_quota`.
Tests: `TestLoweredQuotaAppliesBeforeAVerdictShowsIt` and `quota.test.ts`.

The gateway makes no second read for a trader with the default quota, since that would double the reads of all logins. So a login just after a lower quota was reset to the default can still exceed it.
`TestQuotaThatWasJustResetIsNotUsedYet` is expected to fail.

## A quota that was just reset

A batch's summary now sets `ChangesCatalog` for a reset too, which needs no new format. The gateway makes the second read for a default quota within `max_unsettled_batches` after such a batch or its own start, and while it has not published the batch that it reads.
Ledger nodes of 0.4.0 do not set the flag. `TestQuotaThatWasJustResetIsNotUsedYet` passes.

## Why no fix is possible for what is left

Release 0.3.0 cannot be changed. Two processes of one trader can send to different gateways in the same interval, and only the cut sees both, so neither can know the other's slots in time.
Any fixed share would refuse a single process its quota. `TestTwoClientsTogetherStayWithinTheirTradersQuota` is expected to fail.

docs/sdk.md states the shared quota as a limit, and docs/compatibility.md the old clients.
