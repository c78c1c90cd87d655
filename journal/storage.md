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

## A failed sync

Linux marks the pages of a failed write clean and keeps them cached. A retry in the same process writes them again, but a new
process read them as records, synced nothing, and called them durable. A power loss then also took every later record.

The experiment: a loop device over a sparse file in a tmpfs, which is filled to fail the second of three syncs of 300 kB
records. Linux 7.3; ext4, XFS and btrfs gave the same counts, in one run each.

| After the failed sync | Records reported durable | After a remount |
|---|---|---|
| Restart, before the change | 3 | 1 |
| Restart, after the change | 2 | 2 |
| Retry in the same process, no third record, either version | 2 | 2 |

Options:

- Write the records of the last sync again at start. A page that is evicted between the scan and the rewrite is lost anyway.
- Copy the last segment. That needs 64 MiB of free space, so a node with a full disk could not start.
- `O_DIRECT` needs aligned buffers, and not every file system has it.
- Chosen: sync the last segment, evict it with `POSIX_FADV_DONTNEED`, then scan it. What the disk lacks looks like a torn
  write. Earlier segments were synced before their successor began. The FIX journal scanned its log before it opened it, and now does both at once.

A wrong guess: that ext4 would leave the extent of a failed write unmapped, so that a retry in place would be lost too. The last row refutes it.

A checksummed file gets its name only after a successful sync. The two that are overwritten in place, the matcher's checkpoint and
the progress file, may be lost in any crash. Of 40 seeds of `TestIOErrorSeeds`, six caught the old code in a lost vote or batch, and 34 ended earlier on EIO.

## EIO on a read

EIO is now damage, like a failed checksum, and takes the same repair paths. It differs in three ways.

- At the end of a log it is reported as a gap, because it says nothing about whether the record had been synced.
- It may be transient, so nothing is truncated: appends go to a new segment.
- A write to a part of a bad page fails too. The first version missed that for reused segments, and two of 100 seeds (18 and 81)
  left a matcher retrying one write for ever. Such a write now truncates the stale content first, and seeds 1 to 400 pass.
