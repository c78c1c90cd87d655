// Drives the console of a real demo in Chromium.
// CHROMIUM names the browser's executable, SCREENSHOT a PNG file for the manual, and SCREENSHOT_DIRECTORY one for
// the states of failure.

import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { chromium, type Page } from "playwright-core";
import { ErrorCode, type ServerMessage } from "../../sdk/typescript/src/generated/kiwara/v1/gateway_pb.js";
import { runCommand, startDemo } from "../../sdk/typescript/test/demo.js";
import { createErrorReply, createFillBatch, editServerFrame } from "../../sdk/typescript/test/proxy.js";
import {
  createFixtureNetwork,
  readFixture,
  type Script,
  startScriptedGateway,
} from "../../sdk/typescript/test/scripted-gateway.js";

const demo = await startDemo("--reveal-mode", "escrow");
const executablePath = process.env.CHROMIUM ?? (await runCommand("which", ["chromium"])).stdout.trim();
const browser = await chromium.launch({ executablePath });
after(() => browser.close());
const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
const pageErrors: string[] = [];
page.on("pageerror", (error) => pageErrors.push(error.message));
page.on("console", (message) => message.type() === "error" && pageErrors.push(message.text()));
await page.goto(demo.consoleUrl);

const findRows = (tableName: string) => page.getByRole("table", { name: tableName }).locator("tbody tr");

/** Submits the order ticket, and returns its progress once the order has settled or failed. */
async function placeOrder(side: "Buy" | "Sell", quantity: string, price: string): Promise<string> {
  await page.getByLabel("Quantity").fill(quantity);
  await page.getByLabel("Limit price").fill(price);
  await page.getByRole("button", { name: side }).click();
  await page.getByRole("button", { name: side, disabled: false }).waitFor();
  return page.getByRole("status").innerText();
}

async function saveScreenshot(tab: Page, name: string): Promise<void> {
  if (process.env.SCREENSHOT_DIRECTORY) {
    await tab.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/${name}.png` });
  }
}

async function setBehaviour(matcher: number, state: string): Promise<void> {
  const applied = page.waitForResponse(`**/demo/matchers/${matcher}`);
  await page.getByLabel(`Behaviour of matcher ${matcher}`).selectOption(state);
  await findRows("Matchers").nth(matcher).getByRole("button", { name: "Apply" }).click();
  assert((await applied).ok());
  await findRows("Matchers").nth(matcher).getByRole("button", { name: "Apply" }).waitFor({ state: "detached" });
}

/** Opens a tab whose connection the test can interrupt, and whose messages from the gateway it can edit. */
async function openProxiedTab(context: TestContext) {
  const tab = await browser.newPage();
  context.after(() => tab.close());
  const sockets: { close(): Promise<void> }[] = [];
  const proxy = {
    isReachable: true,
    dropsRequests: false,
    editReply: (() => {}) as (message: ServerMessage) => void,
    async disconnect() {
      proxy.isReachable = false;
      await Promise.all(sockets.splice(0).map((socket) => socket.close()));
      await tab.getByText("The console reconnects by itself").waitFor();
    },
  };
  await tab.routeWebSocket(/./, (socket) => {
    if (!proxy.isReachable) {
      return socket.close();
    }
    const server = socket.connectToServer();
    sockets.push(socket, server);
    socket.onMessage((frame) => proxy.dropsRequests || server.send(frame));
    server.onMessage((frame) => socket.send(editServerFrame(frame as Buffer, proxy.editReply)));
  });
  await tab.goto(demo.consoleUrl);
  await tab.getByLabel("Shard lag").waitFor();
  return { tab, proxy };
}

test("batches, shards and charts show live data", async () => {
  const settledRow = findRows("Recent batches").filter({ hasText: "settled" }).nth(3);
  await settledRow.waitFor();
  await settledRow.locator(".signed").nth(9).waitFor();
  assert.equal(await page.getByLabel("Shard lag").getByRole("listitem").count(), 32);
  await page.getByRole("img", { name: "Candles and volumes" }).waitFor();
  await page.getByRole("img", { name: "Supply and demand curves" }).waitFor();
});

test("an order fills and changes the balance", async () => {
  assert.match(await placeOrder("Buy", "10", "105.00"), /Acknowledged in batch \d+.*Revealed.*Settled.*filled 10 at/s);
  await findRows("Balances").filter({ hasText: "10010" }).waitFor();
  assert.match(await findRows("Balances").filter({ hasText: "ACME" }).innerText(), /ACME\s+10010\s+0\s+10010/);
  await findRows("Fills").filter({ hasText: "Buy ACME-USD" }).waitFor();
});

test("an invalid price names the tick size", async () => {
  assert.match(await placeOrder("Buy", "10", "100.005"), /^The price must be a multiple of 0.01, the tick size/);
});

test("a resting order on another instrument is listed and cancelled", async () => {
  await page.getByLabel("Instrument").selectOption("BOLT-USD");
  assert.match(await placeOrder("Sell", "5", "90.00"), /no fill/);
  const row = findRows("Open orders").filter({ hasText: "Sell BOLT-USD" });
  await row.getByRole("button", { name: "Cancel" }).click();
  await row.waitFor({ state: "detached" });
  await page.getByRole("status").getByText("no fill; now 5 cancelled").waitFor();
  assert.doesNotMatch(await page.getByRole("status").innerText(), /still open/);
  await page.getByLabel("Instrument").selectOption("ACME-USD");
});

test("a resting bid appears in the book, and moves when it is repriced", async () => {
  const findBid = (price: string) => findRows("Bids").filter({ hasText: price });
  await placeOrder("Buy", "777", "95.01");
  assert.match(await findBid("95.01").innerText(), /^95.01\s+777$/);
  await page.getByRole("button", { name: "Reprice" }).click();
  const input = page.getByLabel("New price for Buy 777 ACME-USD at 95.01");
  await input.fill("95.015");
  await input.press("Enter");
  await page.getByRole("alert").getByText("The price must be a multiple of 0.01").waitFor();
  await input.fill("9000");
  await input.press("Enter");
  await page.getByRole("alert").getByText("Its price is too far from the market").waitFor();
  await saveScreenshot(page, "reprice");
  await input.fill("95.02");
  await page.getByRole("button", { name: "Move order" }).click();
  await findBid("95.01").waitFor({ state: "detached" });
  assert.match(await findBid("95.02").innerText(), /^95.02\s+777$/);
  await findRows("Open orders").filter({ hasText: "95.02" }).waitFor();
  await cancelOpenOrder();
  await findBid("95.02").waitFor({ state: "detached" });
});

test("the instrument survives a reload", async () => {
  await page.getByLabel("Instrument").selectOption("CORAL-USD");
  await page.reload();
  await page.getByLabel("Order ticket").getByText("CORAL-USD").waitFor();
  assert.equal(await page.getByLabel("Instrument").inputValue(), "2");
  await page.getByLabel("Instrument").selectOption("ACME-USD");
});

test("an equivocating matcher is marked, and no other", async () => {
  await setBehaviour(6, "equivocate");
  await findRows("Matchers").nth(6).getByText("lying").waitFor();
  assert.equal(await findRows("Matchers").getByText("lying").count(), 1);
  await setBehaviour(6, "running");
});

test("a cancel shows its progress, and its error names it and clears", async () => {
  const tab = await browser.newPage();
  let released = Promise.resolve();
  await tab.routeWebSocket(/./, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((message) => released.then(() => server.send(message)));
  });
  await tab.goto(demo.consoleUrl);
  await placeOrder("Buy", "2", "1.00");
  const cancelButton = tab.getByRole("button", { name: "Cancel" });
  await cancelButton.waitFor();
  let release = () => {};
  released = new Promise((resolve) => {
    release = resolve;
  });
  await cancelButton.click();
  await tab.getByText("Cancelling…").waitFor();
  await saveScreenshot(tab, "cancelling");
  await findRows("Open orders").getByRole("button", { name: "Cancel" }).click();
  await findRows("Open orders").waitFor({ state: "detached" });
  release();
  const error = tab.getByRole("alert").getByText("Cancel of Buy 2 ACME-USD at 1.00: ");
  await error.waitFor();
  await saveScreenshot(tab, "cancel-error");
  await error.waitFor({ state: "detached" });
  await tab.close();
});

test("the outcome includes later fills, and a pending cancel survives a reload", async (context) => {
  const { tab, proxy } = await openProxiedTab(context);
  await tab.getByLabel("Quantity").fill("30");
  await tab.getByLabel("Limit price").fill("1.00");
  await tab.getByRole("button", { name: "Buy" }).click();
  await tab.getByRole("status").getByText("no fill, 30 still open").waitFor();
  const consoleTrader = 1;
  let clientOrderId = 0n;
  proxy.editReply = ({ body }) => {
    if (body.case === "orderStatus") {
      clientOrderId = body.value.order?.clientOrderId ?? 0n;
      body.value.remaining = 25n;
    } else if (body.case === "history") {
      body.value.batches = [createFillBatch(consoleTrader, body.value.batch, clientOrderId, 5n)];
    }
  };
  await tab.getByRole("status").getByText("no fill; now filled 5 in total, 25 still open").waitFor();

  const cancelButton = tab.getByRole("button", { name: "Cancel" });
  await cancelButton.waitFor();
  proxy.dropsRequests = true;
  await cancelButton.click();
  await tab.getByText("Cancelling…").waitFor();
  await tab.goto("about:blank");
  proxy.dropsRequests = false;
  // The mark ends by itself, so the page records it.
  await tab.addInitScript(`new MutationObserver(() => {
    window.wasMarked ||= document.body?.textContent.includes("Cancelling…");
  }).observe(document, { childList: true, subtree: true })`);
  await tab.goto(demo.consoleUrl);
  await cancelButton.waitFor();
  const wasMarked = await tab.evaluate("window.wasMarked");
  await cancelButton.click();
  await tab.getByRole("table", { name: "Open orders" }).locator("tbody tr").waitFor({ state: "detached" });
  await findRows("Open orders").waitFor({ state: "detached" });
  assert.equal(wasMarked, true);
});

async function cancelOpenOrder(): Promise<void> {
  await findRows("Open orders").getByRole("button", { name: "Cancel" }).click();
  await findRows("Open orders").waitFor({ state: "detached" });
}

/** Places an order, and reloads the tab as if it were still pending, after `beforeReload`. */
async function reloadWithPendingOrder(tab: Page, beforeReload: () => unknown): Promise<void> {
  await tab.evaluate("Storage.prototype.removeItem = () => {}");
  await tab.getByLabel("Limit price").fill("1.00");
  await tab.getByRole("button", { name: "Buy" }).click();
  await tab.getByRole("status").getByText("no fill, 10 still open").waitFor();
  await beforeReload();
  await tab.reload();
}

test("a replace is not reported as a fill, before or after a reload", async (context) => {
  const { tab } = await openProxiedTab(context);
  context.after(cancelOpenOrder);
  await reloadWithPendingOrder(tab, async () => {
    const stored = await tab.evaluate<string[]>("Object.values(sessionStorage)");
    const clientOrderId = stored.map((text) => JSON.parse(text).clientOrderId).find(Boolean);
    const flags = ["--network", "network.json", "--trader", "1", "--key", "trader.key"];
    const command = ["order", "replace", clientOrderId, "4", "1.00", ...flags];
    await runCommand(demo.executable, command, { cwd: demo.directory });
    await tab.getByRole("status").getByText("no fill; now 4 still open").waitFor();
  });
  await tab.getByRole("status").getByText("Settled: filled 0, 4 still open").waitFor();
});

test("a pending order's outcome survives failed queries after a reload", async (context) => {
  const { tab, proxy } = await openProxiedTab(context);
  context.after(cancelOpenOrder);
  const failQueries = (code: ErrorCode, count: number) => {
    proxy.editReply = (message) => {
      if (message.body.case === "orderStatus" && count > 0) {
        count--;
        message.body = createErrorReply(code);
      }
    };
  };
  await reloadWithPendingOrder(tab, () => failQueries(ErrorCode.PERMISSION_DENIED, Infinity));
  await tab.getByRole("status").getByText("Its outcome is not known yet").waitFor();
  failQueries(ErrorCode.UNAVAILABLE, 1);
  await tab.reload();
  await tab.getByRole("status").getByText("Settled: filled 0, 10 still open").waitFor();
});

test("the replay of prices starts after the batches that a recovery has skipped", async (context) => {
  // The network has restored batch 70 and resumed at batch 451.
  const script: Script = {
    cutBatch: 460,
    liveAmendments: [readFixture("protocol/testdata/recovery_amendment.json")],
    catalog: { assets: [{ symbol: "USD" }], instruments: [{ symbol: "USD-USD", lotUnits: 1n, tickUnits: 1n }] },
  };
  const cursor = new Promise((resolve) => {
    script.onMessage = ({ body }) =>
      body.case === "subscribe" && body.value.instruments.length > 0 && resolve(body.value.afterBatch);
  });
  const { url } = await startScriptedGateway(context, script);
  const tab = await browser.newPage({ bypassCSP: true });
  context.after(() => tab.close());
  await tab.addInitScript(`WebSocket = class extends WebSocket {
    constructor() {
      super("${url}");
    }
  }`);
  await tab.route("**/network.json", (route) => route.fulfill({ json: createFixtureNetwork().file }));
  await tab.goto(`http://${JSON.parse(await demo.readText("gateway-1/config.json")).browser_listen}/`);
  await tab.getByLabel("Instrument").waitFor();
  assert.equal(await cursor, 450n);
});

test("the last price after a long disconnection is current while old batches are replayed", async (context) => {
  const { tab, proxy } = await openProxiedTab(context);
  await proxy.disconnect();
  const readSettledBatch = async () =>
    Number(/Settled batch\s+(\d+)/i.exec(await page.locator("header").first().innerText())?.[1]);
  const resumeBatch = (await readSettledBatch()) + 40;
  while ((await readSettledBatch()) < resumeBatch) {
    await page.waitForTimeout(200);
  }
  // The replay has a price of its own, and never reaches the present.
  proxy.editReply = ({ body }) => {
    if (body.case === "settledBatch") {
      body.value.markets = body.value.batch < resumeBatch ? body.value.markets : [];
      for (const { data } of body.value.markets) {
        Object.assign(data ?? {}, { price: 77_777n, volume: 1n });
      }
    }
  };
  proxy.isReachable = true;
  await tab.getByRole("alert").first().waitFor({ state: "detached" });
  await tab
    .getByText(/Price\s*777\.77/)
    .first()
    .waitFor();
  await tab
    .getByText(/^Last\s*(?!777)\d+\.\d\d/)
    .first()
    .waitFor();
});

test("a disconnected console claims no state, and a replaced network leaves no controls", async (context) => {
  const { tab, proxy } = await openProxiedTab(context);
  await tab.getByLabel("Behaviour of matcher 0").waitFor();
  await proxy.disconnect();
  assert.equal(await tab.getByRole("table", { name: "Matchers" }).getByText("unknown").count(), 7);
  assert.equal(await tab.getByLabel("Behaviour of matcher").count(), 0);
  await tab.getByLabel("Instrument").selectOption("BOLT-USD");
  await tab.getByText("Waiting for the gateway…").waitFor();

  const otherNetwork = { ...JSON.parse(await demo.readText("network.json")), id: "ab".repeat(32) };
  await tab.route("**/network.json", (route) => route.fulfill({ json: otherNetwork }));
  await tab.getByText("The gateway now serves another network").waitFor();
  assert.equal(await tab.getByRole("button").count(), 0);
});

test("a matcher that is down is told apart from a suspended one", async (context) => {
  const { tab, proxy } = await openProxiedTab(context);
  proxy.editReply = ({ body }) => {
    if (body.case === "networkStatus") {
      body.value.matchersConnected.fill(false, 0, 2);
      body.value.suspendedMatchers = [1];
    }
  };
  const rows = tab.getByRole("table", { name: "Matchers" }).locator("tbody tr");
  await rows.nth(0).getByText("down", { exact: true }).waitFor();
  await rows.nth(1).getByText("suspended", { exact: true }).waitFor();
});

test("an order without credit is not blamed on an overload", async (context) => {
  const { tab, proxy } = await openProxiedTab(context);
  proxy.editReply = ({ body }) => {
    const progress = body.case === "hello" ? body.value.progress : body.case === "progress" ? body.value : undefined;
    Object.assign(progress?.credit ?? {}, { orderUnits: 0, unitsPerSecond: 0, validMs: 60_000 });
  };
  await tab.reload();
  await tab.getByLabel("Limit price").fill("1.00");
  await tab.getByRole("button", { name: "Buy" }).click();
  await tab.getByRole("status").getByText("The exchange was not accepting new orders.").waitFor();
  assert.doesNotMatch(await tab.getByRole("status").innerText(), /overload/i);
});

test("a fraction is not a quantity or a price", async () => {
  assert.match(await placeOrder("Sell", "20/2", "500.00"), /^Enter the quantity as a number above zero/);
  assert.match(await placeOrder("Sell", "10", "1/2"), /^Enter the price as a number above zero, such as 12.50/);
  assert.match(await placeOrder("Sell", "", "1"), /^Enter the quantity as a number above zero/);
  assert.match(await placeOrder("Sell", "9".repeat(30), "1"), /^The quantity is too large/);
});

test("a double click places one order and cancels one order", async () => {
  const rows = findRows("Open orders");
  const finishDoubleClick = async () => {
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
  };
  /** Places one more order, and returns the open orders' prices once every earlier operation is visible. */
  const listPricesAfterOrder = async (price: string) => {
    await placeOrder("Buy", "1", price);
    await rows.filter({ hasText: price }).waitFor();
    return rows.locator("td:nth-child(3)").allInnerTexts();
  };
  // The worst case: the first click has taken full effect before the second arrives.
  await placeOrder("Buy", "1", "1.01");
  await finishDoubleClick();
  assert.deepEqual(await listPricesAfterOrder("1.02"), ["1.01", "1.02"]);

  await rows.first().getByRole("button", { name: "Cancel" }).click();
  await rows.filter({ hasText: "1.01" }).waitFor({ state: "detached" });
  await rows.getByRole("button", { name: "Cancel", disabled: false }).waitFor();
  await finishDoubleClick();
  assert.deepEqual(await listPricesAfterOrder("1.03"), ["1.02", "1.03"]);

  // A keyboard or a touch screen may report no click count. The page's timers fire in order on a busy machine too.
  const activateTwice = (first: string, second: string) =>
    page.evaluate(`new Promise((resolve) => {
      setTimeout(() => resolve(document.querySelector('${second}').click()), 450);
      document.querySelector('${first}').click();
    })`);
  await activateTwice("button.positive", "button.positive");
  await activateTwice("tr:first-child button", "tr:last-child button");
  assert.deepEqual(await listPricesAfterOrder("1.04"), ["1.03", "1.03", "1.04"]);
});

test("orders settle while one matcher is dead and another lies", async () => {
  const linkState = findRows("Matchers").nth(2).getByRole("cell").nth(1);
  await setBehaviour(2, "killed");
  await linkState.getByText("down").waitFor();
  await setBehaviour(5, "wrong-result");

  assert.match(await placeOrder("Buy", "40", "94.00"), /Settled/);
  assert.match(await placeOrder("Sell", "25", "95.00"), /filled 25 at/);
  const oldestRow = findRows("Recent batches").last();
  await oldestRow.getByRole("cell").nth(3).getByRole("img", { name: "matchers 0, 1, 3, 4, 6" }).waitFor();
  if (process.env.SCREENSHOT) {
    await page.waitForTimeout(30_000); // Fills the price chart.
    await page.screenshot({ path: process.env.SCREENSHOT, fullPage: true });
  }
  await setBehaviour(2, "running");
  await linkState.getByText("up").waitFor();
});

test("Enter submits the ticket, and the outcome says what became of the order", async () => {
  await page.getByLabel("Enter sends").selectOption("Buy");
  await page.getByLabel("Time in force").selectOption("One batch");
  await page.getByLabel("Quantity").fill("3");
  await page.getByLabel("Limit price").fill("2.00");
  await page.getByLabel("Limit price").press("Enter");
  await page.getByRole("status").getByText("no fill, 3 expired").waitFor();
  await page.getByLabel("Time in force").selectOption("Good till cancelled");
  assert.match(await placeOrder("Sell", "1", "94.00"), /one of your own open orders. Cancel that order/);
});

test("a change of instrument keeps the side and the time in force", async () => {
  await page.getByLabel("Enter sends").selectOption("Sell");
  await page.getByLabel("Time in force").selectOption("One batch");
  await page.getByLabel("Instrument").selectOption("BOLT-USD");
  await page.getByLabel("Limit price").fill("90.00");
  await page.getByRole("button", { name: "Sell", disabled: false }).waitFor();
  await page.getByLabel("Limit price").press("Enter");
  await page.getByRole("status").getByText("Settled").waitFor();
  assert.match(await page.getByRole("status").innerText(), /Sell 10 BOLT-USD at 90.00.*no fill, 10 expired/s);
  await page.getByLabel("Time in force").selectOption("Good till cancelled");
  await page.getByLabel("Instrument").selectOption("ACME-USD");
});

test("older fills are shown on request", async () => {
  for (let count = 2; count < 7; count++) {
    assert.match(await placeOrder("Buy", "1", "105.00"), /filled 1 at/);
  }
  await page.reload();
  await page.getByRole("button", { name: "Show older fills" }).click();
  assert.match(await findRows("Fills").nth(6).innerText(), /Buy ACME-USD\s+10\s+[\d.]+\s+\d+\.\d\d\s+\d+/);
});

test("an arrow key does not kill a matcher", async () => {
  await page.getByLabel("Behaviour of matcher 0").press("ArrowDown");
  await page.getByRole("button", { name: "Apply" }).waitFor();
  const state = await (await page.request.get(new URL("/demo/state", demo.consoleUrl).href)).json();
  assert.equal(state.matchers[0], "running");
  await page.getByLabel("Behaviour of matcher 0").press("ArrowUp");
});

test("a stop names the matchers that disagree, and stays visible on a phone", async () => {
  for (const matcher of [3, 4]) {
    await setBehaviour(matcher, "wrong-result");
  }
  const phone = await browser.newPage({ viewport: { width: 390, height: 800 } });
  await phone.goto(demo.consoleUrl);
  const banner = phone
    .getByRole("alert")
    .getByText(/Settlement has stopped: matchers 3, 4 and 5 disagree with others on the result of batch \d+/);
  await banner.waitFor();
  await phone.getByLabel("Shard lag").scrollIntoViewIfNeeded();
  assert((await phone.evaluate<number>("scrollY")) > 800);
  assert.equal((await banner.boundingBox())?.y, 0);
  await saveScreenshot(phone, "phone-stop");
  await phone.close();
  for (const matcher of [3, 4]) {
    await setBehaviour(matcher, "running");
  }
  await page.getByRole("alert").first().waitFor({ state: "detached" });
});

test("a stop is explained, and a pending order survives a change of instrument and a reload", async () => {
  const secondTab = await browser.newPage();
  await secondTab.goto(demo.consoleUrl);
  await secondTab.getByLabel("Behaviour of matcher 0").waitFor();
  await setBehaviour(5, "running");
  await page.getByLabel("Limit price").fill("3.00");
  for (const matcher of [0, 1, 2]) {
    await setBehaviour(matcher, "killed");
  }
  // Once the gateway declares the stall, which precedes the banner, the SDK may refuse an order without sending it.
  await page.getByRole("button", { name: "Buy" }).click();
  await secondTab.getByText("3 matchers are faulty").waitFor();
  await secondTab.close();
  await page.getByRole("alert").getByText("Settlement has stopped: 4 of 7 matchers").waitFor();
  assert.equal(await page.getByLabel("Shard lag").locator(".positive").count(), 0);

  await page.getByLabel("Instrument").selectOption("BOLT-USD");
  assert.match(await page.getByRole("status").innerText(), /Buy 10 ACME-USD at 3.00.*The order waits/s);
  await page.reload();
  for (const matcher of [0, 1, 2]) {
    await setBehaviour(matcher, "running");
  }
  await page.getByRole("button", { name: "Buy", disabled: false }).waitFor();
  const outcome = await page.getByRole("status").innerText();
  assert.match(outcome, /sent before the reload.*(10 still open|had no effect)/s);
  await placeOrder("Buy", "1", "3.01");
  await findRows("Open orders").filter({ hasText: "3.01" }).waitFor();
  assert.equal(
    await findRows("Open orders").filter({ hasText: "3.00" }).count(),
    outcome.includes("still open") ? 1 : 0,
  );
});

test("an order that is sent during a stop gets its outcome without a reload", async () => {
  for (const matcher of [0, 1, 2]) {
    await setBehaviour(matcher, "killed");
  }
  await page.getByRole("alert").getByText("Settlement has stopped").waitFor();
  await page.getByLabel("Limit price").fill("3.02");
  await page.getByRole("button", { name: "Buy" }).click();
  await page.waitForTimeout(5000);
  await saveScreenshot(page, "order-during-stop");
  assert.match(await page.getByRole("status").innerText(), /Settlement has stopped/);
  assert.doesNotMatch(await page.locator("body").innerText(), /overload/i);
  for (const matcher of [0, 1, 2]) {
    await setBehaviour(matcher, "running");
  }
  await page.getByRole("button", { name: "Buy", disabled: false }).waitFor();
  const text = await page.locator("body").innerText();
  assert.doesNotMatch(text, /outcome is not known yet/);
  assert.match(text, /Settled after|had no effect|could not be sent/);
});

test("a market that is in a call, paused, halted or delisted is marked", async () => {
  const flags = ["--network", "network.json", "--trader", "0", "--key", "administrator.key"];
  const changeMarket = (...command: string[]) =>
    runCommand(demo.executable, ["market", ...command, "BOLT-USD", ...flags], { cwd: demo.directory });
  await page.getByLabel("Instrument").selectOption("BOLT-USD");
  await changeMarket("update", "--call-for=1h");
  await page.getByText(/BOLT-USD is in a call until .* would trade/).waitFor();
  await changeMarket("update", "--call-for=4s");
  await page.getByText("BOLT-USD is in a call").waitFor({ state: "detached" });
  await changeMarket("update", "--band-reference=1.00", "--pause=5m");
  await page.getByText("BOLT-USD is paused until").waitFor();
  await changeMarket("halt");
  await page.getByLabel("Instrument").selectOption("BOLT-USD (halted)");
  await page.getByText("BOLT-USD is halted").waitFor();
  await changeMarket("delist");
  await page.getByText("BOLT-USD is delisted").waitFor();
});

test("the console starts and recovers by itself when the gateway returns, unless its network has changed", async () => {
  const tab = await browser.newPage();
  let isReachable = false;
  const sockets: { close(): Promise<void> }[] = [];
  await tab.routeWebSocket(/./, (socket) =>
    isReachable ? sockets.push(socket, socket.connectToServer()) : socket.close(),
  );
  await tab.goto(demo.consoleUrl);
  await tab.getByText("cannot connect, and keeps trying").waitFor();
  isReachable = true;
  await tab.getByLabel("Shard lag").waitFor();
  isReachable = false;
  await Promise.all(sockets.map((socket) => socket.close()));
  await tab.getByText("The console reconnects by itself").waitFor();
  isReachable = true;
  await tab.getByRole("alert").first().waitFor({ state: "detached" });

  const otherNetwork = { ...JSON.parse(await demo.readText("network.json")), id: "ab".repeat(32) };
  await tab.route("**/network.json", (route) => route.fulfill({ json: otherNetwork }));
  isReachable = false;
  await Promise.all(sockets.map((socket) => socket.close()));
  await tab.getByText("The gateway now serves another network. Reload the page.").waitFor();
  await tab.close();
});

test("the layout fits a phone, and the page has logged no error", async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 390);
  const getTop = async (label: string) => (await page.getByLabel(label).boundingBox())?.y ?? NaN;
  assert((await getTop("Order ticket")) - (await getTop("Instrument")) < 400);
  assert.deepEqual(pageErrors, []);
});

test("an ordinary gateway serves the console without the demo's controls", async () => {
  await page.goto(`http://${JSON.parse(await demo.readText("gateway-1/config.json")).browser_listen}/`);
  await findRows("Matchers").first().waitFor();
  assert.equal(await page.getByRole("button").count(), 0);
  assert.equal(await page.getByLabel("Behaviour of matcher").count(), 0);
  await findRows("Asks").first().waitFor();
  await saveScreenshot(page, "ordinary-gateway");

  // The first candle precedes the replayed batches, and equals the sum of the gateway's trades.
  await page.getByLabel("Candle interval").selectOption("1 min");
  const trades: Record<"time_ms" | "price" | "volume", string>[] = [];
  for (let lastBatch = "0"; trades.length === 0 || lastBatch !== "0";) {
    const reply = await page.request.get(new URL(`/v1/trades?instrument=0&last_batch=${lastBatch}`, page.url()).href);
    const tradePage = await reply.json();
    trades.unshift(...(tradePage.trades ?? []).reverse());
    lastBatch = tradePage.next_batch ?? "0";
  }
  const getMinute = (timeMs?: string) => Math.floor(Number(timeMs) / 60_000);
  const firstMinute = trades.filter((trade) => getMinute(trade.time_ms) === getMinute(trades[0]?.time_ms));
  const prices = firstMinute.map(({ price }) => Number(price) / 100);
  const [open, high, low, close] = [prices[0], Math.max(...prices), Math.min(...prices), prices.at(-1)].map((price) =>
    price?.toFixed(2),
  );
  const volume = firstMinute.reduce((sum, trade) => sum + Number(trade.volume), 0);
  const hasText = `:00: open ${open}, high ${high}, low ${low}, close ${close}, volume ${volume}`;
  await page.locator(".candle").first().filter({ hasText }).waitFor();

  await page.getByLabel("Instrument").selectOption("BOLT-USD (delisted)");
  await page.getByText("BOLT-USD is delisted").waitFor();
});
