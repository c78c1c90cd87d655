# Other traders' transfers starved their recipient's stream

- **Found by** an independent test of the gateway's guards and bounds.
- **Symptom.** 48 traders each sent one trader 1,024 transfers per batch. Its stream, which was not `canonical`, advanced at a third of real time.
- **Cause.** A batch above the live allowance is replayed, and the replay was charged to the recipient's fifth of a core. Nothing bounds what one trader receives.
- **Fix.** A replay is not charged for credits and their postings, which the senders' `history_rate` bounds. That holds for three streams per trader and for the batches after a stream's opening, so a client cannot repeat it for free.
- **Rejected.** Raising the live allowance would put up to a batch's whole encoding in front of every other trader's settlement.
- **Result.** On a busy host the reproduction passed before too, 7 batches behind after its 10 s, so a copy ran for 30 s. Release 0.4.0 ended 54 and 71 batches behind, and rising. Without the charge, four runs ended 8 to 23 behind, since each batch took two pages and was read twice. With credits also left out of a page's 4 MiB, up to 16 MiB, two runs ended 3 and 8 behind and never exceeded 11.
- **Wrong guess.** Reading fewer batches per page gained nothing: 25 and 32 behind.
- **Cost.** Up to three more encodings of a batch's credits, on the replay's own queue. A recipient still falls behind if one thread or its own link cannot carry them.
- **Tests.** `stream/credit_test.go`.

## A transfer into a balance that is emptied

- **Found by** an independent test of clearing.
- **Symptom.** A trader at its `balances` limit emptied one, another trader sent it one unit in the same batch, and the balance still counted against the recipient.
- **Cause.** Only a balance that was zero at the batch's start could get a sponsor.
- **Fix, in rules 4.** The first sender also sponsors a balance of which the batch leaves only such credits. Step 1 cannot know that, so each credit to another trader's unsponsored balance takes room in the sender's `sponsored_balances` for that batch.
  A sender without room sponsors nothing, and is refused only if the recipient is at its `balances` limit too.
- **Rejected.** Sponsoring beyond the sender's limit lets two traders grow the state without bound. Refusing every credit of a sender without room stops its payments until others empty their balances.
- **Cost.** A payment between two traders that are both at their limits fails. A sender without room can still keep an emptied balance in the count of a recipient below its limit, but not once that reaches the limit.
  Results do not show these sponsorships, so batches that a recovery rebuilds start none.
- **Tests.** `TestTransferIntoABalanceThatIsEmptiedDoesNotCountAgainstItsRecipient` and `TestSenderThatCannotSponsorCreditsOnlyARecipientBelowItsLimit`.

## A sender that cannot sponsor

- **Symptom.** A sender at its `sponsored_balances` limit could still keep an emptied balance in the count of a recipient below its limit.
- **Wrong guess.** Counting that balance against nobody was thought to make the state unbounded.
- **Fix, in rules 4.** The balance becomes *exempt*: it counts against nobody until it is zero. Such a sender's credit fails once the recipient's own and exempt balances together reach its limit, which is the sum that refused it before.
  Each exempt balance was one of the recipient's own, so it never has more of them than its `balances` limit.
- **Rejected.** Refusing all of that sender's credits to unsponsored balances would stop its payments, which others can provoke by filling the state.
- **Cost.** A trader's guaranteed state can reach 78 instead of 62 KiB. Snapshots name an exempt balance by a reserved sponsor.
- **Tests.** `TestSenderThatCannotSponsorDoesNotKeepAnEmptiedBalanceCounted`, which was the expected failure, `TestExemptBalancesAreBoundedByTheOwnersLimitAndEndAtZero`, and `TestSponsorsOfEmptiedBalancesMatchTheModel`. It was not run on real processes.

## Why no fix is possible

This concerns rules 1 to 3, under which any sender can keep such a balance counted. The count decides operations' results, which those rules must keep byte-identical.
