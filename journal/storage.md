# Telling a torn write from corruption

## Problem

After a power loss the end of a log is torn, which is harmless. A flipped bit in synced records means that a matcher may
have lost votes and must abstain. If every torn log caused abstention, a power loss of all matchers would stop the network.

## Options

- An end marker after each sync needs a second sync to mean anything.
- Treating any valid record after an invalid one as corruption is wrong: sectors of one write reach the disk in any order.
- Chosen: each record stores the length of the segment that was durable when it was written. Damage is corruption only if
  a later record vouches for those bytes. Damage to the last sync remains indistinguishable from a torn write, so every
  start asks the peers anyway.

Pruned segments are reused, because an overwrite needs no metadata commit. A random salt per segment keeps stale records,
and record-shaped bytes in a trader's payload, from being accepted.

## Found by the power-loss test

Seed 59: a pruned segment was renamed to a spare and given a new header before the rename was durable. The power loss
brought back the old name with the new header, which recovery reported as corruption. The directory is now synced first.
