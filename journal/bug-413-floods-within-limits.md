# Bug 413: floods within the limits slow settlement (open)

**Found by** earlier tests with flooding nodes.

**Symptom, as the test shows it.** A flood through a gateway that limits nothing has 2,000 operations of another's small traders refused. Flooding matchers have no test, since the simulator does not charge for serving chunks.

**No fix has been tried.** Matchers must divide their capacity between gateways.

**Expected to fail:** `TestFloodThroughAnotherGatewayRefusesNoSmallTrader`. It uses the real controller in a model in virtual time, not real processes.
