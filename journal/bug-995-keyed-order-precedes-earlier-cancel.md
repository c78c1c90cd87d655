# Bug 995: a keyed order precedes an earlier cancel

An independent test of the REST bridge found it. A keyed sell 20 ms after the cancel of a bid got `self_trade`.

Cause: the keyed order's nonce is lower, and it waited only for cancels that select it.

Fix: it waits for the outcome of every earlier cancel. Cost: up to one more settlement of latency. An earlier replace of another order is still not awaited.

Test: `TestKeyedOrderWaitsForACancelOfAnotherOrderUntilItsReplyStarts`.
