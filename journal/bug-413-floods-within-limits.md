# Bug 413: floods within the limits slow settlement (partly open)

**Found by** earlier tests with flooding nodes.

**Symptom, as the test shows it.** A flood through a gateway that limits nothing has 2,000 operations of another's small traders refused. Flooding matchers have no test, since the simulator does not charge for serving chunks.

Matchers must divide their capacity between gateways.

## Small traders are no longer refused

The fix of [bug 406](bug-406-flood-refuses-small-traders.md) covers a surge through any gateway, so the test's small traders are not refused. It uses the real controller in a model in virtual time; no faulty gateway was run as a process.
Nothing limits that gateway, so the delay remains, and the other gateways' large traders are limited.

**Expected to fail:** the bound on the delay in `TestFloodThroughAnotherGatewayRefusesNoSmallTrader`.
