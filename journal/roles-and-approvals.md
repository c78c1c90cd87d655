# Roles, approvals and their log

## Problem

In 0.5.0 one key could halt every market, list anything and suspend anyone, and no record said that it had.

## Options

| Option | Decision |
|---|---|
| A threshold signature under one key | No. The exchange could not say who approved, and a holder could not be removed without a new key |
| Several signatures in one envelope | No. It changes admission, which is on the critical path, and holders would have to pass a file around within an envelope's 10 s |
| Store a proposal's operations, and approve them by ID | No. The state would hold up to 96 KB per proposal, and a holder would sign a hash instead of what it approves |
| Each holder sends the same operations, and the state holds their hash | Chosen. A proposal takes about 50 bytes, and the log has its content |

## Changes to the first design

| First design | Built | Reason |
|---|---|---|
| A proposal is a whole body | `approve` names the number of operations that it guards | The SDKs bundle the submissions of several callers into one body |
| Count the approvers that hold the role at the last approval | Losing a role withdraws the pending approvals | A holder whose stolen key is replaced gets its role back, which would have revived the thief's approvals |
| The amendment of the administrator's key gives it all roles | It also removes every other holder | Holders of `governance` with stolen keys could otherwise remove it again |
| The administrator reads the log | Any holder does, and `GetRoles` and `ListTraders` too | An approver must see what is proposed, and a key of the administrator would also show its balances. A proof still needs that key, because it holds whole sections |

The log alone determines the roles and proposals: clearing, the `Rebuilder` and the ledger all apply the `admin_action` record. The reset by an amendment is therefore written as ordinary `set_role` and `set_threshold` actions.
An operation of a trader without the role is not logged, or anyone could add to the administrator's history.

A proposal is not atomic: each operation has its own result, as in any body. But none runs if the limit per batch has refused one, since step 1 applies that limit to single operations.

## Tests

`exchange/roles_test.go` has each rule, and equal snapshots under speculation, restarts and the `Rebuilder`. The checker's model agrees on random histories, the simulator's first four traders send such operations,
and `TestRoles` and `roles.test.ts` use real processes.
