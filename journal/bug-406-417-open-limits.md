# Open bugs of overload and limits

Each has a test that is expected to fail. The tests of 406, 407 and 413 use the real controller in a model in virtual time, not real processes.

| Bug | What the test shows | Why it is not fixed |
|---|---|---|
| 406 | A flood of ten times a slow exchange's capacity has 700 operations of small traders refused. A light load does not show the capacity, so the first batches are cut whole, and the stall applies to all | A slow start for every surge needs measurements at peak load |
| 407 | A trader beyond the open share is never told of an overload, so its client holds orders. Sockets that fall behind do not limit anybody | No stage measures a link. A declared overload changes what large traders get refused at peak load |
| 409 | After an outage, a reveal behind 400 KiB of backlog is attested | The threshold of 512 KiB is a guess. Without it, 602 of 739 withheld envelopes were excused ([promise-check.md](promise-check.md)) |
| 413 | A flood through a gateway that limits nothing has 2,000 operations of another's small traders refused. Flooding matchers have no test, since the simulator does not charge for serving chunks | Matchers must divide their capacity between gateways |
| 410 | Emptied balances stay in memory, and add nothing to the state's size | Changes state digests |
| 415 | A quota of 2 is accepted, and a replace ignores a lowered limit | Changes results |
| 416 | Orders that are placed and cancelled are never throttled. Requests to ledger nodes, long history reads, console downloads and a depth query's offset have no test | Changes results |
| 417 | One trader's 2,048 orders, at a state limit of 1 MiB, lower another's limit below 100 | Changes results |
