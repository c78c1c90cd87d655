import { utf8ToBytes } from "@noble/hashes/utils.js";
import { KEY_BYTES, Writer } from "./bytes.js";
import type { MatcherSignature, Member } from "./member.js";

/** In the order of their codes, from 1. */
const ROLES = ["matcher", "ledger", "gateway"] as const;
const ZERO_MEMBER: Member = { name: "", key: "00".repeat(KEY_BYTES) };

/** A change of a network's members that a quorum of matcher operators has signed. */
export interface Amendment {
  sequence: number;
  effective_batch: number;
  /** Such as "matcher:3". */
  node: string;
  /** Absent if a gateway is added. */
  previous?: Member;
  member: Member;
  signatures: MatcherSignature[];
}

export function parseNodeId(node: string): { role: (typeof ROLES)[number]; index: number } {
  const [, roleText, indexText] = /^(\w+):(0|[1-9]\d{0,4})$/.exec(node) ?? [];
  const role = ROLES.find((name) => name === roleText);
  if (!role) {
    throw new RangeError(`node is ${JSON.stringify(node)}, expected ROLE:INDEX such as matcher:3`);
  }
  return { role, index: Number(indexText) };
}

/** Writes the bytes that the operators sign. */
export function encodeAmendment(amendment: Amendment): Writer {
  const { role, index } = parseNodeId(amendment.node);
  const writer = new Writer()
    .writeVersion()
    .writeUint("sequence", amendment.sequence, 4)
    .writeUint("effective_batch", amendment.effective_batch, 8)
    .writeRaw([ROLES.indexOf(role) + 1])
    .writeUvarints({ index });
  for (const { key, epoch = 0, name, address = "", client_address = "" } of [
    amendment.previous ?? ZERO_MEMBER,
    amendment.member,
  ]) {
    writer.writeHex("key", key, KEY_BYTES).writeUint("epoch", epoch, 4);
    for (const text of [name, address, client_address]) {
      writer.writeBytes(utf8ToBytes(text));
    }
  }
  return writer;
}

/** A change of a running network's parameters or rules. Live amendments are numbered apart from the others. */
export interface LiveAmendment {
  sequence: number;
  /** Selects the matcher keys of `signatures` and `confirmations`. */
  key_batch: number;
  effective_batch: number;
  change: { kind: string; arguments?: Record<string, string> };
  signatures: MatcherSignature[];
  confirmations?: MatcherSignature[];
}

/** Writes the bytes that the operators sign, or that the matchers confirm. */
export function encodeLiveAmendment(amendment: LiveAmendment, isConfirmation: boolean): Writer {
  const entries = Object.entries(amendment.change.arguments ?? {}).toSorted(([left], [right]) =>
    left < right ? -1 : 1,
  );
  const writer = new Writer()
    .writeBool(isConfirmation)
    .writeVersion()
    .writeUint("sequence", amendment.sequence, 4)
    .writeUint("key_batch", amendment.key_batch, 8)
    .writeUint("effective_batch", amendment.effective_batch, 8)
    .writeBytes(utf8ToBytes(amendment.change.kind))
    .writeUvarints({ count: entries.length });
  for (const text of entries.flat()) {
    writer.writeBytes(utf8ToBytes(text));
  }
  return writer;
}
