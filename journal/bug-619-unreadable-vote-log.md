# Bug 619: a transient read error voided a vote log

**Found by** an independent test of disk faults. Three matchers that had started once with EIO on `votes/` abstained at every later start, and the network stayed halted.

**Cause.** The next segment recorded the readable length of the last as its true length, and consensus logged the abstention. Both outlasted the error.

**Fix.** The header says "unknown length" after a segment that gave EIO. Consensus does not log an abstention for a gap in a log that is unreadable and unchanged: the next start finds either the gap or the votes, and none is cast in between. The node restarts itself when the log is readable again (bug 618).

**Cost.** Release 0.4.0 takes the new header value for a gap, as it did the old one. A log that 0.4.0 has already voided stays so.

**Test.** `TestTransientReadErrorsLoseNothing` in `internal/matcher`, and `TestTransientReadErrorLeavesNoGap`.
