# A replace at a lagging gateway removed the order's expiry

**Found by** an independent test of the clients and bridges. An ID was cancelled and placed again with an expiry during a site's partition. A REST bridge started at that site, and its replace made the order good till cancelled.

**Cause.** A replace copies the account, market, side and expiry from a read, which did not wait for the bridge's catch-up. Bundles and `kiwara order replace` share that code.

**Fix.** That read first waits with `Client.CatchUp` (bug 733), until the process has caught up once.

**Cost.** `kiwara order replace` takes a few batches longer. A process that started while the network is stopped refuses a replace instead of queuing it.

**Test.** `TestRestartedBridgeReplacesOnlyThroughACurrentGateway`.
