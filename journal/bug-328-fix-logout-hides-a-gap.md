# A FIX Logout hid a sequence gap

**Found by** an independent test of faults that users of similar systems report. A garbled cancel and then a Logout got a plain Logout, and the order stayed open.

**Cause.** A Logout behind a gap was answered at once, and no ResendRequest follows the bridge's Logout.

**Fix.** The bridge requests the gap, and answers the Logout once the gap is filled. After 2 s it answers anyway, with a Text that names the first missing sequence number.
The Logout's sequence number is kept outside the gap's queue, because initiators replace a Logout with a gap fill.

**Cost.** Such a logout takes one more round trip.

**Test.** The cases `13b` of `TestMessagesAfterLogon`.
