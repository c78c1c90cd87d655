# Bug 3202: a market traded on a declared holiday

**Found by** an independent tester of 0.6.0.

**Symptom.** Between a close and the next opening, `market schedule --holiday NEXT_TRADING_DAY` exited with 0, and the market opened on that day. A later opening kept the earlier one likewise.

**Cause.** `schedule_phase` drops a calendar's transitions only from its own time on, and the command's first one followed the holiday. A holiday also only omitted transitions, so an open market stayed open.

**Fix.** No query returns a calendar, but the catalog has each market's phase and its end. The command reads the calendar's next change from there, and if that precedes its own first transition, it sends the phase that it describes for that time.
It does the same for the start of a day without trading for which the calendar is open. A holiday gets a close at its midnight unless the schedule is closed then. Rules 5 suffice.

| Option | Outcome |
|---|---|
| Always send the described phase for a few seconds from now | Rejected. A proposal would expire in those seconds, and a daily refresh would reopen a market that was closed by hand. It remains for a calendar that no market shows |
| Send the present phase at the next change | Rejected. Moving today's close into the past would drop it, and leave the market open overnight |
| An operation that clears a calendar | Rejected. Upgraded networks stay at rules 5 |

**Cost.** One query of the catalog, and at most one more of the 256 transitions, besides those of holidays. Daily times of several phases now describe the whole day: `12:50=call 13:00=closed`, given before the opening, keeps the market closed until 12:50.

**Limits.** The catalog is read before the envelope settles. If the next change passes in between, that operation gets `invalid_time` and the command fails, although its other transitions apply.
A holiday that has begun closes 5 s and two batch intervals after the command, and with a proposal only by its deadline.

**Tests.** `TestScheduleReplacesWhatItDescribes` applies the commands to the calendar of the rules. `TestScheduleExpandsZonesAndHolidays` had expected a call to last through its holiday, and now expects the close.
