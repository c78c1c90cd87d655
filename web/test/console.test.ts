// Drives the console of a real demo in Chromium.
// CHROMIUM names the browser's executable, and SCREENSHOT a PNG file to write.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { chromium } from "playwright-core";
import { runCommand, startDemo } from "../../sdk/typescript/test/demo.js";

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

test("batches, shards and charts show live data", async () => {
  const settledRow = findRows("Recent batches").filter({ hasText: "settled" }).nth(3);
  await settledRow.waitFor();
  assert((await settledRow.locator(".signed").count()) >= 10);
  assert.equal(await page.getByLabel("Shard lag").getByRole("listitem").count(), 32);
  await page.getByRole("img", { name: "Clearing price by batch" }).waitFor();
  await page.getByRole("img", { name: "Supply and demand curves" }).waitFor();
});

test("an order fills and changes the balance", async () => {
  assert.match(await placeOrder("Buy", "10", "120.00"), /Acknowledged in batch \d+.*Revealed.*Settled.*filled 10 at/s);
  await findRows("Balances").filter({ hasText: "ACME" }).getByText("10010").waitFor();
  await findRows("Fills").filter({ hasText: "Buy ACME-USD" }).waitFor();
});

test("an invalid price names the tick size", async () => {
  assert.match(await placeOrder("Buy", "10", "100.005"), /price 100.005 is not a multiple of 0.01, the tick size/);
});

test("a resting order on another instrument is listed and cancelled", async () => {
  await page.getByLabel("Instrument").selectOption("BOLT-USD");
  assert.match(await placeOrder("Sell", "5", "90.00"), /no fill/);
  const row = findRows("Open orders").filter({ hasText: "Sell BOLT-USD" });
  await row.getByRole("button", { name: "Cancel" }).click();
  await row.waitFor({ state: "detached" });
  await page.getByLabel("Instrument").selectOption("ACME-USD");
});

test("a fraction is not a quantity or a price", async () => {
  assert.match(await placeOrder("Sell", "20/2", "500.00"), /quantity is "20\/2", expected a positive decimal/);
  assert.match(await placeOrder("Sell", "10", "1/2"), /price is "1\/2", expected a positive decimal/);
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

  await rows.first().getByRole("button").click();
  await rows.filter({ hasText: "1.01" }).waitFor({ state: "detached" });
  await rows.getByRole("button", { disabled: false }).waitFor();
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
  await page.getByLabel("Behaviour of matcher 2").selectOption("killed");
  await linkState.getByText("down").waitFor();
  const applied = page.waitForResponse("**/demo/matchers/5");
  await page.getByLabel("Behaviour of matcher 5").selectOption("wrong-result");
  assert((await applied).ok());

  assert.match(await placeOrder("Buy", "40", "80.00"), /Settled/);
  assert.match(await placeOrder("Sell", "25", "90.00"), /filled 25 at/);
  const oldestRow = findRows("Recent batches").last();
  await oldestRow.getByRole("cell").nth(3).getByRole("img", { name: "matchers 0, 1, 3, 4, 6" }).waitFor();
  if (process.env.SCREENSHOT) {
    await page.waitForTimeout(30_000); // Fills the price chart.
    await page.screenshot({ path: process.env.SCREENSHOT, fullPage: true });
  }
  await page.getByLabel("Behaviour of matcher 2").selectOption("running");
  await linkState.getByText("up").waitFor();
});

test("the layout fits a phone, and the page has logged no error", async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 390);
  assert.deepEqual(pageErrors, []);
});

test("an ordinary gateway serves the console without the demo's controls", async () => {
  await page.goto(`http://${JSON.parse(await demo.readText("gateway-1/config.json")).browser_listen}/`);
  await findRows("Matchers").first().waitFor();
  assert.equal(await page.getByRole("button").count(), 0);
  assert.equal(await page.getByLabel("Behaviour of matcher").count(), 0);
});
