# Bug 220: other ways for correct nodes to exceed a limit

**Found by** reading.

Two faulty gateways' signature checks and the snapshot offers of a very large state can still exceed their rows, but no longer delay votes or reports ([bug 205](bug-205-false-sizes-in-a-proposal.md); `TestExcessOfAnotherKindDelaysNoVote`).

**Retransmission.** Two liars' reports can make a correct leader's block 420 KB. If its view lasts long enough for a retransmission, that exceeds the burst of the consensus row, and the leader's next message above 1 KiB waits, with its votes behind it.
A test of the limiter measured a delay of 310 ms.

**Fix.** A leader repeats at most 64 KiB of its proposal per view, a tenth of that burst. It still repeats its votes, and peers fetch a notarized block that they lack.

**Cost.** If a proposal above 64 KiB is lost on the way to three voters, its view times out.

**Test.** `TestLeaderRepeatsOnlyASmallProposal` fails without the fix. It replaces the expected failure in the limiter, which sent the second copy itself.
