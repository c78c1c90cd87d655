import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Network, PrivateKey, ResultCode, SettingKind, Side } from "../src/index.js";
import { startDemo } from "./demo.js";

const demo = await startDemo("--reveal-mode", "trader", "--reveal-window", "2s");
const network = Network.fromJson(await demo.readText("network.json"));

test("the administrator's controls and a read-only key take effect", async (context) => {
  const connectClient = async (id: number, key: PrivateKey): Promise<Client> => {
    const client = await Client.connect({ network, trader: { id, key } });
    context.after(() => client.close());
    return client;
  };
  const administrator = await connectClient(0, PrivateKey.fromPem(await demo.readText("administrator.key")));
  const trader = await connectClient(1, PrivateKey.fromPem(await demo.readText("trader.key")));
  const expectRejection = (price: string, code: ResultCode): Promise<void> => {
    const order = trader.buildOrder({ account: 2, instrument: "ACME-USD", side: Side.BUY, quantity: "1", price });
    return assert.rejects(trader.execute({ kind: "placeOrder", order }), { code });
  };

  await administrator.execute({ kind: "setMarket", instrument: 0, setting: SettingKind.BAND_REFERENCE, value: 10_000 });
  await expectRejection("9000.00", ResultCode.PRICE_OUTSIDE_BAND);
  await administrator.execute({ kind: "setHaltAll", halted: true });
  await expectRejection("1.00", ResultCode.INSTRUMENT_HALTED);
  await administrator.execute({ kind: "setSuspension", trader: 1, suspended: true });
  await expectRejection("1.00", ResultCode.TRADER_SUSPENDED);
  assert.equal((await administrator.listTraders()).traders[1]?.status?.suspended, true);
  await assert.rejects(trader.execute({ kind: "cancelKeyReplacement" }), { code: ResultCode.UNKNOWN_KEY });

  const key = PrivateKey.generate();
  await trader.execute({ kind: "addReadOnlyKey", key: key.publicKey });
  const reader = await connectClient(1, key);
  assert.equal((await reader.getTrader()).keys[1]?.readOnly, true);
  await assert.rejects(reader.execute({ kind: "cancelAll" }), { status: "refused" });
});
