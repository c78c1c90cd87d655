# Bug 1560: `bench` omitted the slowest market updates

- **Found by** `TestSubscribersAndColdTradersAreCheckedUnderANarrowBand` on an overloaded machine. No update arrived within the 2 s of load, and the median delay was 0.
- **Cause.** A delay counted in the phase in which its update arrived, and the report has no phase after the load. So `market_data_ms` lacked the updates that a backlog delayed most.
- **Fix.** A delay counts in the phase of its batch's time, and in the last phase if the batch follows the load. The rate still counts arrivals.
- **Option.** Using only the batch's time omits the load's last orders if their batch is cut late.
- **Test.** `TestMarketDataDelayIncludesUpdatesThatArriveAfterTheLoad`.
