# Bug 407: an overload is never declared (open)

**Found by** benchmarks at and above the peak.

**Symptom, as the test shows it.** A trader beyond the open share is never told of an overload, so its client holds orders. Sockets that fall behind do not limit anybody.

**No fix has been tried.** No stage measures a link. A declared overload changes what large traders get refused at peak load.

**Expected to fail:** `TestGatewayWhoseSocketsFallBehindLimitsItsTraders`, `TestTraderBeyondTheOpenShareIsToldOfTheOverload`.
