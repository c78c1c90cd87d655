# Matchers that flood their peers

The lying behaviours rewrote messages but added few, and the simulator charges no time for handling one, so nothing
tested volume. A review noted that each peer could keep 256 messages in a node's one event queue, each costing a
signature check or more. The `flood` behaviour confirmed that two such matchers make timely reveals miss their window.

Each matcher now has 4 messages in the queue and a tenth of the event loop's time, with a burst of 100 ms. Bytes from and
to it are charged at 1 ns each, which also bounds small requests for large responses. A matcher over its share is not
read. Disconnecting on an invalid message would not suffice, because the large reports and the requests are valid.

`kiwara bench --workload workloads/faults/two_matchers_flooding.json`, the flooded phase at 50,000 operations/s, three
alternating runs on a shared 32-core Zen 5 VM (load average about 75 in the first pair, 23 to 40 in the others):

| | Before (de89c09) | After (a4438de) |
|---|---|---|
| Failed operations | 46%, 5.3%, 1.4% | 0.037%, 0%, 0% |
| Settlement p99, ms | 2,011, 1,270, 984 | 778, 500, 512 |
| Longest gap, ms | 981, 710, 712 | 476, 306, 293 |
| Event loop wait p99, ms | 71, 35, 19 | 1.3, 0.4, 0.4 |

The run with 778 ms had 723 ms before the flood began. The two limits were measured only together.

The charge is wall time, so a process that is paused inside a handler would bill the pause to an honest peer. One charge
is therefore capped at 20 ms. The `peer_throttle` stage stayed empty without faults at 250,000 operations/s on one
machine and at 1,000,000 on separate machines.

The limits also protect gateways and ledger nodes, but `flood` does not target those, nor does it request snapshots or blocks.
