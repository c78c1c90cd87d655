# Bug 997: a replace's read delays unrelated orders

An independent test of the REST bridge found it. With 3,000 polling connections and one replacing client, other orders took 3.0 s instead of 0.1 s.

Cause: the replace's read queues behind queries, and the sequencer holds every later order behind it.

Fix: `GET` requests use at most 42 of the connection's 56 query slots, so a replace's read does not queue behind them. That read also searched the whole history for an ID that is not open.
It now reads only the open order, and the replace leaves the sequencer before the search that describes a closed one.

Rejected: letting later orders pass the replace, as the expected-failure test asked. The replace's account and market are unknown before its read, and a sell that passes the lowering of a bid gets `self_trade`.

Cost: later orders still wait for the reads of earlier replaces, normally one query. A quarter fewer queries of `GET` requests are in flight.

Measured before and after the fixes of bugs 991, 992 and 997, on three cores of a busy machine. Each client waits for its reply, so the rates are not the bridge's capacity. Delays are medians.

| Load | Before | After |
|---|---|---|
| 3,000 polling connections and one replacing client | 2.49 s | 0.10 s |
| 300 polling and 200 trading clients, 20 of which replace | 360 orders/s, 0.40 s | 480 to 560 orders/s, 0.20 s |
| Those polls | 555/s | 530 to 550/s |
| 500 clients with single orders | 2,400 to 2,500 orders/s, 0.20 s | 2,500 orders/s, 0.20 s |
| The same beside 100 stalled uploads | 1,200 to 2,500 orders/s, 0.20 to 0.21 s | 2,500 orders/s, 0.20 s |
| 8 clients with bundles of 500 | 14,700 to 20,700 orders/s, 0.20 s | 20,700 orders/s, 0.20 s |

Test: `TestServerKeepsTheArrivalOrder`, in which an order and a replace succeed through HTTP while 64 reads and one search of the history are never answered.
