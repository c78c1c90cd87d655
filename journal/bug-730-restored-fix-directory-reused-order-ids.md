# A restored FIX directory reused order IDs

**Found by** an independent test of the clients and bridges. After a start from a backup, valid orders got `duplicate_order_id`, a cancel closed an unrelated order, and an earlier order's fill was reported for a new one.

**Cause.** A start continued at the higher of a random ID and the stored last ID. After n starts the stored one wins with the probability n / (n + 1), so the original and the copy used the same sequence.

**Fix.** Each start skips a random number of IDs, up to 1/1024 of those that remain below 2^53, and at least up to 2^32. A start cannot know that its directory is a copy, so every start does.
A floor from the clock was rejected, because two bridges of one trader would then share a range.

**Cost.** As between two SDK clients, an overlap is improbable but possible: by calculation, about one in a million for a million orders in each copy. IDs pass 2^53, and so stop being exact as JavaScript numbers, after about 15,000 starts.

**Test.** `TestStartsFromOneStateUseDifferentIDs`.
