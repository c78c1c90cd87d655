# A byte 0x01 in an error text injected FIX fields

**Found by** an independent review of the code. A gateway's error text becomes Text (58) of a rejection. With the delimiter in it, the rest of the text was read as further fields,
and the stored message could not be parsed for a resend.

**Cause.** `Message.Encode` copied values unchecked.

**Fix.** It replaces the delimiter with a space, for every field of every outgoing message. No cost was measured.

**Test.** `TestDelimiterInAValueInjectsNoField`.
