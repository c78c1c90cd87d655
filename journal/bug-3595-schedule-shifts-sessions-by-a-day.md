# Bug 3595: a daily schedule that does not end with `closed` trades on Saturday, and not on Monday

- **Found by** an independent tester, on real processes. **0.6.0 does not have it:** the fix of bug 3203 added it.
- **Priority** 1, like bug 3202: with plain use and exit status 0, a market trades on a day without trading, or closes and never reopens.
- **Promise.** F18: "Times of day cover the weekdays of the next `--days`". L1: a command that follows the manual of 0.6.0 keeps working.

## Steps

Give a market calendar 1, and run each command on a Sunday. The script works on any day.

| `kiwara market schedule 1` | 0.6.0 settles | Now |
|---|---|---|
| `09:30=continuous 16:00=closed 18:00=call --days 9`, which collects orders overnight | Trading from 09:30 to 16:00, Monday to Friday | Trading from **Tuesday to Saturday**. Monday is closed until 18:00 |
| `22:00=closed 22:30=continuous --days 1 --weekends`, a break for today in a market that is always open | Those two transitions | Also `closed` at 22:00 **tomorrow, with no reopening** |

By reading, the first also loses the day after each holiday. Without `--weekends`, the second omits Monday's break, and closes the market from Saturday's break until Monday's ends.

**Runs.** 3 of 3, and 0 of 2 on 0.6.0. **Control:** with the call at 08:00, and with full dates for the break, each transition is on its own day.

## Cause

`countOvernightTransitions` in `internal/frontend/cli/daily_schedule.go` takes any day whose last transition is not `closed` for an overnight session. It moves every transition through the first close to the next date, also an opening of continuous trading.
`expandTransitions` then emits the last day's moved close beyond `--days`.

## Fix

A break has the same times as an overnight session, so the order of the arguments decides: only a close that is given after its opening is on the next day. A call that waits for the next opening moves nothing.
The other order is refused if a weekend would make the two readings differ.

**Cost.** A break on weekdays only, in a market that stays open over weekends, needs full dates or a command per week.

**Tests.** Three cases of `TestScheduleReplacesWhatItDescribes`, and the refusal in `TestScheduleExpandsZonesAndHolidays`, fail without the fix.
