# Fewer commands for a key rotation and a recovery

An operator counted about 11 commands for the rotation of a matcher's key, and 18 for a recovery. Several were edits of `config.json`, or arithmetic on batch numbers, and nothing said which step was outstanding.

| Procedure | Commands of one operator now |
|---|---|
| Rotation | `rotate prepare`, `rotate submit`, the start, and `amendment status`. Every other signer runs one |
| Recovery | The stop, `recover plan --sign`, moving a matcher's old data away, `recover install` for all its nodes, and the start |

The new commands only combine the existing ones, so no check has moved. `recover plan --sign` on an existing plan builds it again in a temporary directory, which replaces the copying of a digest.

| Considered | Why not |
|---|---|
| `recover install` moves a matcher's old data away | An install is repeated after an error, and by mistake after the start. It would then move a vote log that has voted |
| Signatures travel through the node links | An unsigned proposal would be a message that any node can fill every other's disk with, and a stopped network has no links |
| The successor takes over the same address | Both processes run during the handover |

`amendment status` and `recover status` fail while any node is unready, also one that the procedure does not concern, because the next procedure needs all of them.

The recovery drill's fifth signer now uses `recover plan --sign`, and it installs on all nodes with one command. Its assertions are unchanged.
