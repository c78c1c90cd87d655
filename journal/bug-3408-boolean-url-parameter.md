# Bug 3408: `/v1/depth?market_state=1` closed the connection

**Found by** an independent tester of 0.6.0.

**Cause.** The parser took every field for an unsigned integer, and panicked when it set a boolean one.

**Fix.** It parses by the field's kind, and refuses the kinds that it does not know. It costs nothing.

**Test.** `TestEveryFieldOfAPublicQueryCanBeSet`.
