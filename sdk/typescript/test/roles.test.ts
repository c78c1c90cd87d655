import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import {
  buildAccountBlock,
  buildProposal,
  Client,
  computeProposalId,
  decodeAdminOperation,
  ErrorCode,
  LimitKind,
  Network,
  type Operation,
  Phase,
  PrivateKey,
  ResultCode,
  Role,
  SettingKind,
  Side,
} from "../src/index.js";
import { checkRules, encodeBody } from "../src/operations.js";
import { decodeRecords } from "../src/records.js";
import { startDemo } from "./demo.js";

const demo = await startDemo();
const network = Network.fromJson(await demo.readText("network.json"));

function readFixture(name: string): string {
  const path = new URL(`../../../internal/protocol/testdata/${name}.hex`, import.meta.url);
  return readFileSync(path, "utf8").replace(/\s/g, "");
}

const proposal = buildProposal(
  1_800_000_000_000n,
  { kind: "setRole", trader: 300, role: Role.COMPLIANCE, held: true },
  { kind: "setThreshold", role: Role.COMPLIANCE, threshold: 2n },
);

const controls: Operation[] = [
  { kind: "registerAsset", symbol: "SHARE", decimals: 2, issuerAccount: 300n, restricted: true },
  { kind: "setAccountStatus", account: 300n, flag: "frozen", enabled: true },
  { kind: "setHolder", asset: 7, account: 301n, allowed: true },
  { kind: "forceTransfer", source: 300n, destination: 301n, asset: 7, amount: 500n, reference: "order 12" },
];

test("the account controls have the bytes of the Go implementation", () => {
  assert.equal(bytesToHex(encodeBody(controls)), readFixture("body_account_controls"));
  for (const operation of controls) {
    assert.throws(() => checkRules([operation], 4), /need rules version 5/);
  }
  assert.deepEqual(
    decodeRecords(7n, 0, hexToBytes(readFixture("records_account_controls"))).map(({ record }) => record.value),
    [
      { $typeName: "kiwara.v1.AccountStatus", account: 300n, blocked: false, frozen: true },
      { $typeName: "kiwara.v1.HolderChange", account: 301n, asset: 7, allowed: true, ownAccount: false },
    ],
  );
  assert.throws(() => encodeBody(buildProposal(1, ...buildAccountBlock(2))), /guards setAccountStatus/);
});

test("a proposal and its log have the bytes of the Go implementation", () => {
  assert.equal(bytesToHex(encodeBody(proposal)), readFixture("body_proposal"));
  const records = decodeRecords(7n, 0, hexToBytes(readFixture("records_admin_actions")));
  const actions = records.flatMap(({ record }) => (record.case === "adminAction" ? [record.value] : []));
  assert.deepEqual(
    actions.map(({ operation }) => decodeAdminOperation(operation)),
    [...proposal, { kind: "setHaltAll", halted: true }],
  );
  assert.deepEqual(
    actions.map(({ sender, approvalCount, proposalId }) => [sender, approvalCount, bytesToHex(proposalId)]),
    [...proposal.map(() => [300, 1, bytesToHex(computeProposalId(proposal))]), [4, 0, ""]],
  );
});

test("each administrative operation decodes to itself", () => {
  const operations: Operation[] = [
    { kind: "registerTrader", key: "ab".repeat(32) },
    { kind: "registerAsset", symbol: "A", decimals: 200, issuerAccount: 300n, restricted: false },
    ...controls.filter(({ kind }) => kind !== "setHolder"),
    { kind: "listInstrument", symbol: "A-B", base: 1, quote: 2, lotUnits: 3n, tickUnits: 4n, feeRatePpm: 500 },
    { kind: "setHalt", instrument: 300, halted: true },
    { kind: "setLimit", trader: 1, limit: LimitKind.ACCOUNTS, value: 300 },
    { kind: "setMarket", instrument: 1, setting: SettingKind.PAUSE_MS, value: 300n },
    { kind: "setSuspension", trader: 300, suspended: true },
    { kind: "schedulePhase", calendar: 200, timeMs: 300n, phase: Phase.CLOSED },
  ];
  for (const operation of operations) {
    assert.deepEqual(decodeAdminOperation(encodeBody([operation]).subarray(1)), operation);
  }
});

test("a proposal that would make its envelope malformed is refused", () => {
  assert.throws(() => encodeBody(proposal.slice(0, 2)), /operationCount is 2/);
  assert.throws(() => encodeBody(buildProposal(1, { kind: "createAccount" })), /guards createAccount/);
  assert.throws(
    () => encodeBody(buildProposal(1, { kind: "setHaltAll", halted: false }, ...proposal.slice(1))),
    /guards setRole/,
  );
});

test("a second holder approves a proposal from the log, and blocks its account", async (context) => {
  const connectClient = async (id: number, keyFile: string): Promise<Client> => {
    const key = PrivateKey.fromPem(await demo.readText(keyFile));
    const client = await Client.connect({ network, trader: { id, key } });
    context.after(() => client.close());
    return client;
  };
  const [administrator, holder] = [await connectClient(0, "administrator.key"), await connectClient(1, "trader.key")];
  await assert.rejects(holder.getRoles(), { code: ErrorCode.PERMISSION_DENIED });
  await administrator.execute(
    { kind: "setRole", trader: 1, role: Role.OPERATIONS, held: true },
    { kind: "setThreshold", role: Role.OPERATIONS, threshold: 2 },
  );
  const halted = await holder.execute({ kind: "setHalt", instrument: 0, halted: true });
  const { roles } = await holder.getRoles();
  assert.deepEqual([roles[0]?.threshold, roles[0]?.traders], [2, [0, 1]]);

  const resume: Operation = { kind: "setHalt", instrument: 0, halted: false };
  await assert.rejects(holder.execute(resume), { code: ResultCode.NOT_AUTHORIZED });
  await assert.rejects(holder.execute(...buildProposal(Date.now() + 600_000, resume)), {
    code: ResultCode.APPROVAL_PENDING,
  });
  const logged: Operation[] = [];
  for await (const { traders } of holder.readHistory({ adminActions: true, firstBatch: halted.batch })) {
    for (const { record } of traders.flatMap(({ records }) => records)) {
      if (record.case === "adminAction" && record.value.result === ResultCode.APPROVAL_PENDING) {
        logged.push(decodeAdminOperation(record.value.operation));
      }
    }
  }
  assert.deepEqual((await administrator.execute(...logged)).codes, [ResultCode.OK, ResultCode.OK]);

  const order = holder.buildOrder({ account: 2, instrument: "ACME-USD", side: Side.BUY, quantity: "1", price: "1.00" });
  await holder.execute(...buildAccountBlock(2));
  await assert.rejects(holder.execute({ kind: "placeOrder", order }), { code: ResultCode.TRADER_SUSPENDED });
  assert.deepEqual(
    (await holder.getTrader()).accountStatuses.map(({ account, blocked }) => [account, blocked]),
    [[2n, true]],
  );
});
