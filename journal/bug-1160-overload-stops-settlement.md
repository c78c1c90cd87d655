# Bug 1160: an overload stops settlement

- **Found by** the independent promise check, in its scenarios `overload` and `overload-control`. It is open, and no fix was attempted.
- **Symptom.** With all seven matchers on one core at 3,000 operations per second, settlement stopped, with or without a flood. It had not resumed when the check gave up, 45 s after it began to wait. That happened in all 7 runs of this release, in both reveal modes, and in one of commit 1d919dfc.
  Release 0.4.0 kept settling in its one run, with the same seed, and only refused small traders. So one of the fixes since then probably caused it.
- **Wrong guess.** Such failures were first put down to other load on the machine.
- **Cause.** Not traced.
- **Test.** None.
