# Bug 3615: renewing the dead-man switch refused the orders that waited for quota

- **Found by** an independent tester of the fix of 3110. No release has it.
- **Symptom.** With `quota_slots` 256, a program submitted 1,000 orders and renewed its dead-man switch. 744 orders were refused with "a later cancel may not wait".
- **Cause.** Both queues took every kind that may use the reserve of credit as a cancel. That includes `set_dead_man_switch`, `open_session` and `session_request`.
- **Fix.** Only a submission with `cancel_order` or `cancel_all`, and no order, displaces orders that wait for quota.
- **Rejected.** If a renewal displaced orders after the hold timeout, a burst of more than five batches would still lose orders that 0.6.0 sent.
- **Cost.** As in 0.6.0, a renewal waits behind such orders for up to 5 s, so a switch with a shorter timeout can fire.
- **Tests.** `TestDeadManRenewalDoesNotDisplaceOrders` and its twin in `quota-queue.test.ts`.
