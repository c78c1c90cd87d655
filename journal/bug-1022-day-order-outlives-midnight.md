# Bug 1022: FIX day orders from before midnight traded on the next day

An independent test of the clients found it. The bridge restarted 6 s before midnight, and handled a resent order and the messages behind it only afterwards. Their day came from that time.

It is [bug 1080](bug-1080-fix-day-order-gains-a-day.md), whose test is `TestDayOrderEndsWithTheDayOfItsFirstTransmission`. With that fix, the tester's script leaves no order open after midnight.
