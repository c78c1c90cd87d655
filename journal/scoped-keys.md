# Scoped keys

## Problem

A trade-only key traded and read every account of its trader, without a limit or an end. A broker could not give one to a desk, nor a customer to a bot.

## Decisions

| Decision | Alternative, and why not |
|---|---|
| The restriction byte of `add_key` announces a scope | A new operation would need a second record, row and snapshot format too, since all four use `TraderKey.Append` |
| An expired key is revoked in step 4, with the usual record and admission update | Only refusing its envelopes would leave it its connections, reads, subkeys and share of the quota |
| `Session.CheckTrader` refuses a key with an account range. A query that filters calls `GetReadAccess` | With the opposite default, a query added later would expose other accounts |
| `restrictTrader` copies named fields, and `selectsAccount` passes named kinds | The same: a new field or record is hidden until someone decides otherwise |
| A cancel of another account's order is `not_authorized` | `unknown_order` would hide nothing, because order IDs are shared |
| Sessions and the dead-man switch need all accounts and markets | Both act on the whole trader. So the FIX bridge refuses a narrower key |

Plain orders pay one branch on a nil pointer. The key is looked up again only for a trader that used a scoped key in the batch.

## Limits

- A scoped key that trades sees the outcomes, rejections and closures of all accounts: IDs and quantities, without markets or prices. Naming the account in them changes records that clients of 0.5.0 read.
- The maximum is per order. The accounts' balances bound the total.
- `TestSeedsWithScopedKeys` signs with keys that are limited by market and order value under faults. Its first runs failed in the share monitor, which counted an outcome once for each of a trader's two clients.
  Only the random histories of the clearing and of the checker sign with keys that are limited by account or expire.
