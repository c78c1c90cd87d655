# Bug 1028: a malformed MassQuote size withdrew the quote

- **Found by** an independent test of the bridges, as a lead that it saw once.
- **Symptom.** A size of `.` or `0.0.0` cancelled the earlier quote instead of being rejected.
- **Cause.** Any mix of zeros and points counted as zero.
- **Fix.** Only a decimal zero does. Anything else is parsed, and its error names the side and the value.
- **Test.** `TestInvalidMassQuoteHasNoEffect` fails without the fix.
