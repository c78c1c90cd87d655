# Inventories: when a ledger node is complete, and when it may release a shard

[Certified voters](ledger-voters.md) decide who settles a batch. This entry covers the ledger node's side. [docs/ledger.md](../docs/ledger.md#moving-shards) describes the result.

## The problem

Release 0.5.0 described a node's history by one number, the batch through which it held everything. So one batch that every replica had lost blocked every later move, key replacement and wipe
([961](bug-961-lost-batch-blocks-ledger-key.md)). Recording such batches as lost then released a last copy twice ([1101](bug-1101-restored-last-copy-wiped.md), [1140](bug-1140-previous-processes-declare-batches-lost.md)).
The question that matters is not whether the voters have everything, but whether they have everything that the leaving node has.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What a node reports | For each log, the ranges that it may have and those that it has verified. The first errs upwards and the second downwards | Ranges per shard: the shards of a log have the same ones, and there can be 1,024 |
| Through which batch a release compares | The later of the voter's own last batch and the leaving log's end when it learned of the change | The leaving node's current end, which a slower voter never reaches. The voter's batch alone, which drops batches that old hosts settled under release 0.4.0 or 0.5.0 |
| Pruned batches | They count as stored, so that a promotion waits until a new replica can serve them. A release and a wipe ignore them, because no copy disappears | Counting them for a release: a segment that both stores have lost would block it for ever. For promotions, a node instead stops claiming a pruned batch once every store has denied it |
| A record with a read error | Stored, because it may become readable. A corrupt one is not | |
| A retired sibling's link | It stays. The node takes certified batches and inventories from it, and sends it no batch or snapshot | Closing it after a last inventory: a process that was down then, or restarts, would never exit, and later damage could not be repaired from it ([1143](bug-1143-previous-process-refused-with-only-copy.md)) |
| The exit of a replaced process | It releases all shards at once, and writes no file | `handed-over`, after which a restart would serve nothing |
| When inventories are sent | While a node lacks the matchers' confirmation, has a gap, or has a shard to release | Always, which adds messages to every batch |
| Which key `can-stop ledger:N` means | All of them, unless `--generation` selects one | The latest: an operator who is about to delete the previous process's data would get the answer for another directory |

A node that starts empty or with read errors is a witness only once it *holds* the confirmed batch. In release 0.5.0 it was enough to know that batch's number, but a read quorum needs the voters of the highest batch, which only its record states.
For the same reason a node announces nothing of a snapshot until it has stored the next batch. The three flags for these cases became one type.

## The upgrade

A batch of release 0.5.0 states no voters, and implies the configuration in force. During an unfinished move that is false: the old hosts may have settled batches that the new ones lack.
The options were to refuse such directories, or to keep the new hosts out of read quorums until they have caught up. A refusal cannot be complete, because a host that has never started has no directory to refuse.
So a new log announces no such batch until the matchers, a read quorum, or a majority of the previous hosts confirm that it has them all. That reuses the file `joining`, in about 90 lines.
Nothing deletes `fences/` and `taken-over`: they have no effect, and they keep a return to release 0.5.0 possible until a batch states its voters.

## What the tests found

- **A majority that lacks a batch is not enough for completeness.** See [1005](bug-1005-three-ledger-keys-fail-history-reads.md).
- **A retired key counted as a witness, while its batch was left out of the highest one.** A wiped node was then confirmed below a settled batch, and ended a survey there. `TestVotersModel` found that in 2 of 1,500 seeds.
  `TestRetiredKeyDoesNotConfirmARebuiltNode` shows it directly. After the fix, 3,000 seeds passed.
- **A shard that returns to a host starts a new log.** After a restart, that log passed for a witness of the earlier voters, although the released log had announced later batches. This came from reading, and the model had not found it.
  Such a log now announces only batches whose voters have left the earlier one behind (`TestHostIsNoWitnessOfEarlierVotersWhileItCopiesShardsThatReturn`).
- **A wiped successor and a damaged sibling were a majority that lacked a batch**, so the successor was ready while the third voter was down. A run on processes showed that. Readiness now needs every voter's denial.
- The model's other 20 failures were its own. It expected a restart to succeed with a voter that had neither the files of `kiwara init` nor ever been confirmed, which nobody can tell from a lost disk.

## Limits

- A release waits for every voter, so one dead voter keeps a former one running.
- A record holds all shards of a log. If one shard has lost a batch everywhere, a new log with that shard and others lacks the batch for all of them, and the others' former voters do not release them.
- The state of a promotion is a matter of availability, so a voter that is down at that moment may be the only one with the whole history. Reads of it then fail until that voter returns, and nothing is released meanwhile.
