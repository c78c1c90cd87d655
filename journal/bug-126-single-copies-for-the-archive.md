# Bug 126: one matcher may hold the only copy of an archive object

**Found by** a review of the journal.

**Open.** A matcher that skipped a snapshot alone archives the next, and a full spool drops inputs. The first needs the matchers to learn which snapshot replaced a skipped one; the second needs trading to wait for a store. `can-stop --wipe` now protects the spool (bug 609).

**Test.** Expected to fail: `TestSeveralMatchersArchiveAReplacementSnapshot` and `TestFullSpoolKeepsInputsThatNoStoreHas`.
