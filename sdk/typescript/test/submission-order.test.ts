import assert from "node:assert/strict";
import { test } from "node:test";
import type { PendingEnvelope } from "../src/pending-envelope.js";
import { SubmissionOrder } from "../src/submission-order.js";

/** Returns two sent envelopes of the reveal mode `trader`, of which the matchers have rejected the first. */
function rejectFirstEnvelope() {
  const [first, second] = [1n, 2n].map(
    (nonce) => ({ nonce, expiryBatch: 125n, unansweredCopyCount: 1, seals: [{ epoch: 0 }] }) as unknown,
  ) as [PendingEnvelope, PendingEnvelope];
  const order = new SubmissionOrder(new Map([first, second].map((envelope) => [envelope.nonce, envelope])));
  order.observeSeal(second);
  Object.assign(first, { isSkipped: true, unansweredCopyCount: 0 });
  order.observeRejection(first);
  return { order, first, second };
}

test("a rejected envelope is repeated only once the later ones are rejected too, and new ones wait", () => {
  const { order, first, second } = rejectFirstEnvelope();
  assert.deepEqual(order.keepOrder([first, second]), [second]);
  assert(order.checkNewBundle(100n, false));
  Object.assign(second, { isSkipped: true, unansweredCopyCount: 0 });
  assert.deepEqual(order.keepOrder([first, second]), [first, second]);
  assert.equal(order.checkNewBundle(first.expiryBatch, false), undefined);
});

test("an overtaken envelope is never repeated, and delays no other", () => {
  const { order, first, second } = rejectFirstEnvelope();
  Object.assign(second, { admittedBatch: 102n, unansweredCopyCount: 0 });
  order.observeAdmission(second);
  assert.deepEqual(order.keepOrder([first]), []);
  assert.equal(order.checkNewBundle(102n, false), undefined);
});

test("a refusal ends the wait of new envelopes, unless the reveal mode has changed", () => {
  const { order, first } = rejectFirstEnvelope();
  order.clearRejection(first);
  assert.equal(order.checkNewBundle(100n, false), undefined);
  assert(order.checkNewBundle(100n, true));
});
