# Bug 3203: schedules across midnight and daylight-saving changes

**Found by** an independent tester of 0.6.0.

**Symptom.** A daily break from 01:45 to 02:15 in New York closed the market for 23.5 hours in March. A session from 20:00 to 04:00 stayed open over weekends and holidays.

**Cause.** `time.Date` moves a skipped time, here to before the earlier one. Each daily time was expanded by itself, so Saturday's close was omitted with the rest of Saturday.

**Fix.** The command resolves a time with the zone's offsets before and after it, and refuses a future one that occurs never or twice. If a day ends open, its transitions through the first close belong to the previous day's session. That was too wide: see bug 3595.

**Rejected.** Moving a skipped time forward, which would reorder 02:15 and 03:00. Letting a session run into a holiday: one from 18:00 to 17:00 would trade for most of that day.

**Cost.** A schedule with such a time cannot span the change in one command. A session that a holiday ends has no closing call.

**Tests.** `TestScheduleRefusesASkippedOrRepeatedTime`, and the overnight cases of `TestScheduleReplacesWhatItDescribes`.
