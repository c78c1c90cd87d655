# Repeated subkey requests starved a broker

- **Found by** an independent test of the gateway's guards and bounds.
- **Symptom.** One trader sent each request under 256 signatures. 894 of a broker's 2,000 traders had their subkeys after 5 s.
- **Cause.** Responses name only a request's digest. A copy replaced the first one's route, which got no response and held one of the 512 slots for its timeout.
- **Fix.** A copy of an outstanding request is not forwarded and takes no slot. The remaining responses go to the latest copy's session. All 2,000 traders then had their subkeys after 1.0 s.
- **Cost.** A lost request can be repeated only after its timeout of 1 s.
- **Test.** `TestCopiesOfAnOutstandingRequestTakeNoSlot`.
