# A test of the operators' procedures, by the manual alone

A model that had written none of the code ran these with only the README, `docs/` and `--help`, at 3bbd1662.

**Setup.** Seven matchers, three ledger nodes, three gateways and two directory stores, as processes on four shared CPUs. The main network had 8 shards and `amendment_window_ms` 5,000, so that scheduling could be seen in seconds.
A Go client of this release and one of 0.5.0 each sent 40 transfers and 40 orders a second. A TypeScript client and a FIX initiator each sent 4 orders. This load is light: it shows pauses and losses, not capacity.
After each stage, every confirmed transfer of the two Go clients had to be in the statement once and in its batch, and no failed one. TypeScript and FIX were checked only for pauses and errors.
The client of 0.5.0 got a copy of the network file with `rules_version` 4 and no window, because it refuses a new network's file. Each figure is of one run.

| Procedure | Outcome | Longest pause of the Go clients |
|---|---|---|
| Rotate a matcher's key, and a ledger node's | Nothing failed. `can-stop --wipe` refused the old ledger process until it had released its shards | 0.7 s |
| The same with the old process killed | Nothing failed, but it needs another node's admin listener (2034) | 0.2 s |
| Rotate a gateway, then revoke all three original ones in turn | Both Go clients and the FIX bridge moved to the new one. The TypeScript client stopped with the last original one, as the manual says | 0.8 s |
| Schedule for 10 days with two nodes down, kill and restart every node, overtake, cancel with three nodes down | Every node that was asked listed the same amendments. A void one was refused | 2.5 s, at the restart |
| Two rotations at once | The earlier one was confirmed, and the other's `rotate submit` failed | 0.3 s |
| `status --all` and `can-stop` with two matchers, a ledger node or a gateway paused | Each answer was right | 0.3 s |
| Wipe all three ledger nodes and four matchers, each as soon as `can-stop --wipe` approved | No loss. Ledger nodes were approved 11 and 13 s apart | 0.3 s |
| `--lost matchers`, after 10 amendments | No loss | 15.7 s |
| `--lost ledger` | No loss. An open order and a scheduled amendment survived | 18.3 s |
| `--lost everything`, from the archive alone | The last 3 batches were lost, as the plan printed. Every client stopped with `batch_lost` | |
| `--lost matchers` with a confirmed, pending rotation | No loss, and the new key took effect with the recovery | |
| Upgrade from 0.5.0 with an archive, every node at once; then rules 5; then the FIX bridge | No loss, and the audit passed. The bridge took 8 s to listen on its old directory | 4.7 s, of which the stop took 3.3; 0.3 s at the amendment |

Roles, a threshold, a pending proposal, the administrative log, a calendar, a restricted asset with its allowlist, a freeze, a block and a scoped key were the same after each of the three recoveries, and were still enforced. The proposal was approved after the last.
The audit of the data directories passed after the first and the last. That of the archive had one finding, which the manual predicts: the inputs of the last 10 batches before the matchers' loss.

## Commands per operator

| Procedure | The node's operator | Each signer |
|---|---|---|
| Rotate a matcher's or a ledger node's key | 3: `rotate prepare`, `rotate submit`, start. 5 with `amendment status` and `can-stop --wipe` | 1 |
| Rotate a gateway's key | 5, with `amendment propose --revoke` and `submit`. `amendment status` is a sixth | 2 |
| Recover | 5: stop, `recover plan --sign`, move the data away, `recover install`, start. `recover status` is a sixth, and one operator runs `amendment apply` | |

## What was wrong

| Where | Problem | Now |
|---|---|---|
| `audit` | After one rotation it needed every amendment as a flag, 11 here, and gave 30 findings without them. `--follow` exited | [2030](bug-2030-audit-needs-every-amendment.md) |
| `--export holders` | It failed while the archive ended in skipped batches | [2031](bug-2031-register-after-a-recovery.md) |
| `amendment status`, `apply`, `list`, `rotate prepare`, `admin log` | Wrong or unusable answers | [2032](bug-2032-misleading-answers-of-procedures.md) |
| recovery.md, "Add it to the network file with `kiwara amendment apply`" | That fails if the file lacks an earlier amendment, as it does after any change of parameters | The command names all of the plan's amendments |
| recovery.md, `--amendment 1.json` in each example | It suggests that the planner needs them, and it did not | Removed |
| operations.md, "give `prepare` another running node" | `submit` needs one too, and an operator with one node has none | Stated, and known issue 2034 |
| operations.md, rotation | Nothing on an overtaken or late rotation, or on two at once | Added |
| operations.md, cancel | A signer sees `batch_interval_ms=200`, without an explanation | Added |
| operations.md, revocation | A client with an old network file has no gateway once all of that file's are revoked | Added |

Left as they are: 2035; `recover install` says that a revoked gateway "can be started"; `recover plan --sign` with a replaced key that is not needed succeeds without saying that it added nothing; a plan with a pending rotation prints `Replaced keys` for its own amendment.
Not run: buckets, pruning, several sites, more than three ledger nodes, trader reveals.
