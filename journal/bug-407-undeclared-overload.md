# Bug 407: an overload is never declared (partly open)

**Found by** benchmarks at and above the peak.

**Symptom, as the test shows it.** A trader beyond the open share is never told of an overload, so its client holds orders. Sockets that fall behind do not limit anybody.

No stage measures a link. A declared overload changes what large traders get refused at peak load.

## Fix for the open share

**Cause.** Only a share below the open one counted as limiting, and only at a high utilization.

**Fix.** Once a trader has used 80% of the open share in nine cuts in a row, the gateway declares an overload at that same share, until the first cut without that. Its client then refuses the excess. The other traders keep their share.

**Test.** `TestTraderBeyondTheOpenShareIsToldOfTheOverload`. It required the long queue that was the bug, and now requires a short one.

**Left: the sockets.** A probe through `Flush` would pass the test, but `Flush` bypasses the pacer, in which the writes of a gateway beyond its packet rate wait. So it was not built. The signal must come from the pacer.

**Expected to fail:** `TestGatewayWhoseSocketsFallBehindLimitsItsTraders`.
