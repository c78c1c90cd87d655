# Bug 602: clients kept an amendment that a recovery had lost

An independent test of the clients lost an amendment with the matchers' disks, so that the recovery took its number. A running FIX bridge
never reported an acknowledged order, and the next amendment disconnected it.

Both SDKs skipped as many amendments as they held, without comparing them. They now compare each. A verified recovery replaces the amendments from
its number on, unless the client has already certified the batch at which it resumes. Any other difference fails that connection.
If the lost amendments added a gateway, a Go client stops, and a TypeScript client refuses each connection, with an error that asks for a current network file.

Cost: each handshake decodes every live amendment. One gateway can give a client that has certified no later batch the signed plan of a recovery that never happened,
now also if the client holds later amendments. Operators should destroy a plan that they abandon.

Tests: `TestRecoveryReplacesALostAmendment`, and `lost-amendment.test.ts`.
