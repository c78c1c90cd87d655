# Bug 997: a replace's read delays unrelated orders

An independent test of the REST bridge found it. With 3,000 polling connections and one replacing client, other orders took 3.0 s instead of 0.1 s.

Cause: the replace's read queues behind queries, and the sequencer holds every later order behind it.

Open, with no attempt.

Expected failure: `TestOrderDoesNotWaitForTheReadOfAnUnrelatedReplace`.
