# Bug 220: other ways for correct nodes to exceed a limit (open in part)

**Found by** reading.

Two faulty gateways' signature checks and the snapshot offers of a very large state can still exceed their rows, but no longer delay votes or reports ([bug 205](bug-205-false-sizes-in-a-proposal.md); `TestExcessOfAnotherKindDelaysNoVote`).

**Open.** Two liars' reports can make a correct leader's block 420 KB. If its view lasts long enough for a retransmission, that exceeds the burst of the consensus row, and the leader's next message above 1 KiB waits, with its votes behind it.
`TestRepeatedLargeBlockDelaysNoLaterProposal` is expected to fail, with a delay of 310 ms. No fix has been tried. Retransmitting only the vote, and letting peers fetch the block, looks right.
