// Cases in which a page could say something false. The tests run in order.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually, openTab, search } from "./harness.js";
import { getJson, startNetwork } from "./network.js";

const OUTAGE_S = 12;
const { members, node } = await startNetwork("tests/browser/truths.toml");

/** @param {string | undefined} text A duration as the pages write it. */
const seconds = (text = "") => parseFloat(text) / (text.endsWith("ms") ? 1000 : 1);

test("a validator that was slashed is not told that its estimate cost nothing", async (t) => {
  const { page } = await openTab(t, "http://127.0.0.1:");
  const slashed = await eventually(async () => {
    /** @type {{validator: number, slashes: number}[]} */
    const validators = (await getJson(`${node}/v1/validators`)).validators ?? [];
    return validators.find((it) => it.slashes > 0)?.validator;
  });
  await page.goto(members[slashed]?.api ?? "");
  await page.getByText("is flagged: slashed").waitFor();
  // It names its worst estimate, if enough others have read that block.
  for (const notice of await page.getByText("was far from the others'").allInnerTexts()) {
    const verdict = await getJson(`${members[slashed]?.api}/v1/verdicts/${/\d+\/\d+/.exec(notice)?.[0]}`);
    assert.match(notice, verdict.slashed.includes(slashed) ? /It was slashed for/ : /costs no stake/);
  }
});

test("too few digits of a digest are called too few", async (t) => {
  const { page } = await openTab(t, node);
  await page.goto(node);
  await search(page, "9c41e07b");
  assert.match(await page.locator("#missing").innerText(), /at least its first 16 digits/);
});

test("a retired shard's free slot says so, and the shard ranks last", async (t) => {
  const { page } = await openTab(t, node);
  await page.goto(`${node}/shards/0`);
  await page.getByText("It is retired").waitFor();
  await page.goto(`${node}/blocks/0/99999`);
  assert.match(await page.locator("main").innerText(), /retired/);
  assert.doesNotMatch(await page.locator("main").innerText(), /waiting for a leader/);
  await eventually(async () => (await getJson(`${node}/v1/shards/0`)).state?.open_blocks === 0 || undefined);
  await page.goto(`${node}/shards`);
  assert.equal(await page.locator("#ranking tbody tr").last().getAttribute("data-key"), "0");
});

test("a validator without stake is flagged wherever it is shown", async (t) => {
  const { page } = await openTab(t, node);
  await eventually(async () => (await getJson(`${node}/v1/validators/0`)).stake === 0 || undefined);
  for (const path of ["/", "/validators", "/validators/0"]) {
    await page.goto(node + path);
    assert.match(await page.locator("main").innerText(), /no-stake/, path);
  }
});

test("the shards' waits count an outage, while it lasts and afterwards", async (t) => {
  const { page } = await openTab(t, node);
  /** @param {NodeJS.Signals} signal */
  const signalFour = (signal) => members.slice(6).forEach(({ pid }) => process.kill(pid, signal));
  const firstRow = async () => {
    await page.goto(`${node}/shards`);
    return page.locator("#ranking tbody tr").first().locator("td").allTextContents();
  };
  t.after(() => signalFour("SIGCONT"));
  signalFour("SIGSTOP");
  await eventually(async () => (await getJson(`${node}/v1/status`)).final_age_ms > OUTAGE_S * 1000 || undefined);
  const during = await firstRow();
  assert.ok(seconds(during[3]) >= OUTAGE_S, during.join());
  signalFour("SIGCONT");
  await eventually(async () => seconds((await firstRow())[1]) >= OUTAGE_S || undefined);
});
