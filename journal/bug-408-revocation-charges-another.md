# One trader's revocation made another pay a withholding fee

- **Found by** reading, and reproduced by an independent test of the clients.
- **Symptom.** A broker's client had two traders and trader reveals. After five revocations of trader 2's key, trader 1 had 17 attested misses and a charge.
- **Causes.** The gateway closed the shared connection, and then attested its misses as it does for a client that leaves. The Go SDK then reconnected, sent envelopes behind its credentials, and left that gateway too when one key was rejected.
- **Fix.** A session records that the gateway closed it, and who caused that. The other traders' misses are not attested, while the revoking trader's still are. A close for lack of memory for large frames excuses all. The SDK keeps the connection after a rejection, and subscribes again without that trader.
- **Wrong guess.** The report named only the first cause. With that fix alone, seven revocations gave 46 attested misses. With both, eight gave none.
- **Rejected.** Refusing a connection's envelopes after any rejected credential would break clients that continue with their other traders. Excusing them would let anyone withhold after one false credential.
- **Cost.** Two traders that cooperate can have misses excused by revoking a key. The Go SDK of 0.4.0 keeps the second cause.
- **Tests.** `TestRevocationExcusesOnlyTheOtherTradersOfAConnection`, and `TestRejectedKeyStopsOnlyItsTrader`, which used to expect the reconnection.

**An independent attempt to break it** let one trader withhold for free, by filling its own part of the budget for large frames. A close for that cause is no longer excused (`TestOnlyOthersUseOfTheInputBudgetForcesAClose`).
