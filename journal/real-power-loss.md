# Real power loss after the reordering of syncs

## The question

A matcher now syncs its votes beside its chunks, and starts the next batch before its keys are durable. The simulator's disks model the loss of unsynced writes, and killing a process on one machine keeps the page cache.
So only separate machines, whose disks really drop what was not synced, can show whether the production file system code syncs everything that the model assumes.
Does a power loss of some or all nodes under load lose a settled batch or an acknowledged order, cause a conflicting vote, or keep a node from starting?

The smallest cluster with one disk per matcher and per replica has seven matchers, three ledger machines, two gateways and one machine for the load.
