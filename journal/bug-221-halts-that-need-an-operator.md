# Bug 221: a gateway's largest incarnation, and a first start with two faulty matchers (open)

**Found by** reading, and by the simulator.

A chunk that a gateway's key has signed with an incarnation near 2^64 leaves no higher one, so that gateway can never submit again. `TestGatewayStartsAfterItsKeyHasSignedTheLargestIncarnation` is expected to fail.
A fix changes which chunks a cut selects, so it needs a rules version. A first start with empty vote logs can halt with two faulty matchers ([sequencing.md](sequencing.md)). No fix has been tried for either.
