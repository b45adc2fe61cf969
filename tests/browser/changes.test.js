// The pages of a network whose seats, keys and rules change. The tests run in order.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertFitsAPhone, eventually, openTab } from "./harness.js";
import { getJson, startNetwork } from "./network.js";

const { node } = await startNetwork("tests/browser/changes.toml");

/** @type {import("./harness.js").Verdict} */
const { shard, slot, slashed } = await eventually(async () => {
  const { verdicts = [] } = await getJson(`${node}/v1/verdicts?limit=1000`);
  return verdicts.find((/** @type {{slashed: number[]}} */ verdict) => verdict.slashed.length > 0);
});
const picture = async () => (await fetch(`${node}/blocks/${shard}/${slot}/dispute.svg`)).text();
const pictureBefore = await picture();

test("the overview leads to a pending change, which moves into the past by itself", async (t) => {
  const { page, problems } = await openTab(t, node);
  await page.goto(node);
  await page.locator("#motions a").click();
  const rule = "slash_factor goes from 2 to 3; depth goes from 2.5s to 4s";
  await page.locator("#pending div", { hasText: rule }).getByText(/in force after height \d+/).waitFor();
  await assertFitsAPhone(page);
  await page.locator("#handovers").getByText(rule).waitFor();
  await page.locator("#handovers").getByText(`seat ${slashed[0]} goes to a new operator`).waitFor();
  await page.locator("#handovers").getByText("validator 0 gets the key").waitFor();
  await assertFitsAPhone(page);
  assert.deepEqual(problems, []);
});

test("a seat's page lists its keys, and holds no slash against the newcomer", async (t) => {
  const { page, problems } = await openTab(t, node);
  await page.goto(`${node}/validators/${slashed[0]}`);
  assert.match(await page.locator("#standing").innerText(), /Stake\s+1,000,000,000\s.*Slashes\s+0/s);
  assert.match(await page.locator("#slashes").innerText(), /None/);
  /** @type {{holders: {signing_key: string}[]}} */
  const { holders } = await getJson(`${node}/v1/validators/${slashed[0]}`);
  const keys = holders.map((holder) => holder.signing_key).reverse();
  assert.deepEqual(await page.locator("#holders code").allInnerTexts(), keys);
  assert.match(await page.locator("#holders").innerText(), /from height \d+\s+new operator.*from the genesis to height \d+/s);
  await assertFitsAPhone(page);
  assert.deepEqual(problems, []);
});

test("an old dispute keeps the rules of its time, and says that its seat has changed hands", async (t) => {
  const { page } = await openTab(t, node);
  assert.equal(await picture(), pictureBefore);
  await page.goto(`${node}/blocks/${shard}/${slot}`);
  // `check_limit` ÷ the first `slash_factor`.
  assert.deepEqual(await page.locator("svg.dispute .bound").allTextContents(), ["slashed below 6 s"]);
  assert.match(await page.locator("#successors").innerText(), new RegExp(`new operators.*\\b${slashed[0]}\\b`));
});
