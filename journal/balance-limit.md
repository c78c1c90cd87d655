# Bounding the number of balances

A matcher kept one entry for each (account, asset) that had ever had a balance. A transfer has no fee, so one trader could add 262,144 entries
(about 12 MB) to every matcher in every batch, up to 6 billion at the reference scale. There were two ways:

1. Pass a few units from one own account to the next, which costs nothing. A test of that left 90,007 entries for 15,000 units.
2. Give one unit to each account, which costs almost nothing.

| Option | Decision |
|---|---|
| Free an entry when it reaches zero | It changes ordinary snapshots, so matchers of two releases would disagree during a rolling upgrade. |
| Free a trader's zero entries when they exceed 65,536 and its other entries | Chosen for the first way. |
| A fee for each new balance | It prices the memory, but changes the result of ordinary transfers and of recorded batches. |
| A limit for each receiving trader | The sum over 40,000 traders is no useful bound, and anyone could fill a victim's allowance. |
| A lifetime allowance for each sender | Fairest, but it needs a counter in the snapshot and a genesis parameter. |
| One limit for the exchange, above which transfers cannot add a balance | Chosen for the second way. It needs no new format and changes nothing below 33 million balances. |

At the reference scale the limit is 66 million balances, or an estimated 3 GB on each matcher. One trader can reach it in about a minute. Trading and
issuance then continue, but nobody can transfer an asset to an account that holds none of it until balances are emptied. Only a fee or a sender's
allowance would prevent that. The tests set the counter instead of creating that many balances, and no cluster has run at the limit.
