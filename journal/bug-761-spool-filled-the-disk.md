# Bug 761: one failed store filled the matchers' disks and stopped trading

**Found by** an independent test of the nodes; release 0.4.0 has it too. With one of two stores unmounted, the matchers spooled until their logs failed with ENOSPC, although the other store had every spooled object.
The default `max_spool_mib` of 16 GiB exceeds the recommended disk.

**Cause.** The spool evicted only above `max_spool_mib`. On a full disk it dropped the new object and kept the old ones.

**Fix.** While the spool holds anything replaceable, each maintenance tick measures the disk, and evicts until 2 GiB or a quarter of it is free, whichever is less. That prevents the failed write.
A quota does not show in that measure, and only Linux has it, so ENOSPC or EDQUOT from a log or from spooling also evicts, at least 64 MiB per tick.

**A twin.** A full spool dropped certificates and finalizations that no store had, without which a recovery cannot use the segments that it kept. They are now as irreplaceable as the segments. A lost one still records no gap.

**Cost.** A store whose outage outlasts the free space needs the repair in docs/archive.md, as it did after `max_spool_mib`. On a disk that other files keep below the reserve, the spool holds only what is irreplaceable.

**Tests.** `TestSpoolYieldsAFullDiskToTheLogs`, `TestSpoolFreesOnlyTheReservedDiskSpace` and `TestFullSpoolKeepsProofsThatNoStoreHas` in `internal/matcher/archive`.
