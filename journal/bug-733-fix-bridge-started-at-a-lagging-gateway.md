# A FIX bridge that restarted at a lagging gateway gave an old status

**Found by** an independent test of the clients and bridges. An order had filled while the bridge was down, and its status was New.

**Cause.** The bridge caught up to its first gateway's batch (bug 322), and that gateway's site had just been partitioned.

**Fix.** A restarted bridge first waits for a settled batch that was cut after its start. `Client.CatchUp` exposes the wait that history reads already had, which outlasts a change of gateways.
If no batch settles, the bridge logs a warning and listens, so that status requests work while the network is stopped.

**Cost.** A restart takes a few batches longer, and 5 s plus 15 intervals while the network is stopped.

**Test.** `TestRestart/the_first_gateway_is_behind`.
