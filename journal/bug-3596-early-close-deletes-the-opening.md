# Bug 3596: an early close that is scheduled over a weekend deletes Monday's opening

- **Found by** an independent tester, on real processes. **0.6.0 does not have it:** the fix of bug 3202 added it.
- **Priority** 2: with plain use and exit status 0, a market stays closed for a trading day.
- **Promise.** F18 and docs/cli.md: times other than daily ones of several phases "replace the transitions from the earliest on". L1.

## Steps

1. On a Sunday, with the market closed, run `kiwara market schedule 1 09:30=continuous 16:00=closed --days 2`.
2. Run `kiwara market schedule 1 13:00=closed --days 2`, for an early close on Monday.

It settles `Monday 09:30=closed` and `Monday 13:00=closed`. The first replaces the opening. 0.6.0 sends only the second.
By reading, the same follows whenever the market is closed, and a weekend or a `--holiday` precedes its next opening.

**Runs.** 3 of 3, and 0 of 2 on 0.6.0. **Control:** with the full date of the early close, the opening remains.

## Cause

In `findReplacementStart` (`internal/frontend/cli/schedule.go`), the loop over the days without trading advances `start` to `state.nextChange` if the calendar is closed. It does not check that this time is still on such a day.
`findPhase` then answers `closed` for Monday 09:30, because a schedule with only `13:00=closed` describes no other phase. `hasSeveralPhases` guards only the other branch.

## Fix

The advanced `start` counts only if its date in the zone is not a trading day. That left a calendar which no market shows, so a schedule of one phase now ignores weekends too.

**Test.** `TestScheduleReplacesWhatItDescribes/a_single_daily_time_over_a_weekend` fails without the fix.
