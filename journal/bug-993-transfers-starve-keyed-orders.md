# Bug 993: transfers starve keyed orders

An independent test of the REST bridge found it. With 20 transfers per second from the order's account, 94 of 95 keyed orders got 503.

Cause: a keyed order waits for earlier transfers, and any later transfer meanwhile refused it.

Fix: a later request that only transfers no longer refuses a keyed order. Cost: that transfer can take the order's funds first, an exception to the arrival order.

Test: `TestLaterTransferDoesNotRefuseAKeyedOrder`.

With the fix, the same load gave 0 of 49 refusals. The wait for earlier transfers remains.
