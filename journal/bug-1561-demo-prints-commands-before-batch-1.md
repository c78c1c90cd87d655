# Bug 1561: `demo` printed its commands before a batch had settled

- **Found by** `TestDemoSettlesItsPrintedOrderWithTwoFaultyMatchers` on an overloaded machine. The printed `status` command failed: the ledger nodes were at batch 0, and both gateways refused orders.
- **Cause.** Nodes are ready before batch 1. If that batch is slow, the cuts run ahead until the gateways stall.
- **Fix.** The demo waits until every node is ready at batch 1 or later. A stall after that still fails `status`, correctly.
- **Test.** The same test. It depends on the machine's load to fail without the fix.
