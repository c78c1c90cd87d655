# Bug 317: an order's status described an unrelated order with its ID

Two independent tests of the clients found it.

- **Fills.** Order 7 was replaced by order 8, and a new order 7 opened in that batch. In the history of ID 7 alone, that looks like a replacement
  under the same ID, so the new order showed the old one's fills. The CLI and REST now read such a batch for all IDs, where a replacement directly follows its target's closure.
  That costs one query for each batch with a replacement after a fill.
- **State.** A rejected replacement with the ID of an order that had ended showed that order's end. The record does not name the target, but every code
  except `unknown_order` shows that it was open. Unless an order with the ID ends afterwards, the gateway now answers `rejected`.

With `unknown_order` the records cannot tell a late replacement of the ended order from that of another, so the ended order remains the answer.

Test: `TestStatusOfAReusedOrderID`.

**A conflict with the independent promise check.** Its model has the rule of 0.4.0, that a rejected replacement counts only if no order has had the ID. That is the very answer which this bug's script calls wrong, so no code satisfies both.
It shows as `order_status_read`, for example with `insufficient_funds` in batch 59 for an ID that had closed in batch 40. The fix stays, because the earlier order's end says nothing true about the rejected request.
