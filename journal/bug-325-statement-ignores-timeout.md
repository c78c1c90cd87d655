# `statement` ignored its timeout

**Found by** an independent test of the SDKs and the command line. The gateways stopped during a statement of several pages, and the command waited without end.

**Cause.** A statement may take longer than the timeout, so its pages had no deadline. `GET /v1/statement` had the same fault.

**Fix.** The timeout applies to each page, and to a row's load of the catalog. The time for writing the output does not count.

**Test.** `TestStatementFailsIfAPageTimesOut`.
