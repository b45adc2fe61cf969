// The shards' pages on a network of 341 shards, also after a restart. The tests run in order.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
import { assertFitsAPhone, eventually, openTab, search } from "./harness.js";
import { getJson, startNetwork } from "./network.js";

/**
 * @typedef {object} Shard
 * @property {number} shard
 * @property {number} recent_verdicts
 * @property {number} recent_rejections
 * @property {number | null} longest_wait_us
 * @property {{retired: boolean, open_wait_us: number | null}} state
 */

const SHARDS = 341;
const { members, node } = await startNetwork("tests/browser/shards.toml");

/** @returns {Promise<Shard[]>} */
const ranking = async (api = node) => (await getJson(`${api}/v1/shards`)).shards ?? [];
const rejecter = () => eventually(async () => (await ranking()).find((it) => it.recent_rejections > 0)?.shard);

/** @param {string} text A duration as the pages write it. */
const microseconds = (text) => parseFloat(text) * (text.endsWith("ms") ? 1e3 : 1e6);

/** @param {number} shard */
async function longestByAccounts(shard) {
  const waits = [];
  for (const { slot } of (await getJson(`${node}/v1/shards/${shard}`)).verdicts) {
    const { age_us, unlogged_us } = await getJson(`${node}/v1/blocks/${shard}/${slot}`);
    waits.push(age_us + (unlogged_us ?? 0));
  }
  return Math.max(...waits);
}

test("search finds a shard, whose page follows its verdicts and leads to them", async (t) => {
  const { page, problems } = await openTab(t, node);
  const shard = await rejecter();
  await page.goto(node);
  await search(page, `shard ${shard}`);
  assert.equal(page.url(), `${node}/shards/${shard}`);
  const rows = page.locator("#history tbody tr");
  await rows.nth(await rows.count()).waitFor();
  await assertFitsAPhone(page);
  await rows.filter({ hasText: "rejected" }).getByRole("link").click();
  await page.locator("h2").getByRole("link", { name: `Shard ${shard}` }).click();
  assert.match(await page.locator("#shard").innerText(), /Longest wait\s+[\d.]+ m?s\s+Rejected\s+1 of \d/);
  await search(page, "shard 999");
  assert.match(await page.locator("#missing").innerText(), /Nothing matches/);
  assert.deepEqual(problems, []);
});

test("a retired shard keeps its page and its verdicts, and a new one gets a page", async (t) => {
  const { page, problems } = await openTab(t, node);
  await page.goto(`${node}/shards/0`);
  await page.getByText("It is retired").waitFor();
  assert.ok((await page.locator("#history tbody tr").count()) > 0);
  await page.getByRole("link", { name: "Shards", exact: true }).click();
  await page.getByText(`${SHARDS + 1} shards, the longest wait first`).waitFor();
  await search(page, `shard ${SHARDS}`);
  assert.match(await page.locator("#shard h2").innerText(), new RegExp(`^Shard ${SHARDS}`));
  assert.deepEqual(problems, []);
});

test("a restarted node shows what another does, and the pages, the API and the metrics agree", async (t) => {
  const [restarted, other, ...rest] = members;
  assert.ok(other);
  const shard = await rejecter();
  // From here on a node starts from a snapshot, and replays no verdict of the first slots.
  await eventually(async () => (await fetch(`${node}/v1/stakes`)).ok || undefined);
  const { page, problems } = await openTab(t, "http://127.0.0.1:");
  await page.goto(`${node}/shards`);
  process.kill(restarted.pid, "SIGKILL");
  await page.locator("#offline").waitFor();
  const [program, ...options] = restarted.command;
  const child = spawn(program, options, { stdio: "ignore" });
  t.after(() => child.kill("SIGKILL"));
  await page.locator("#offline").waitFor({ state: "hidden" });
  await eventually(async () => (await fetch(`${node}/health`)).ok || undefined);

  // Without a quorum, both stay at one height.
  t.after(() => rest.forEach(({ pid }) => process.kill(pid, "SIGCONT")));
  await eventually(async () => {
    for (const { pid } of rest) process.kill(pid, "SIGSTOP");
    await eventually(async () => (await getJson(`${node}/v1/status`)).final_age_ms > 4000 || undefined);
    const [ours, theirs] = await Promise.all([node, other.api].map((api) => getJson(`${api}/v1/status`)));
    if (ours.height === theirs.height) return true;
    for (const { pid } of rest) process.kill(pid, "SIGCONT");
    await eventually(async () => (await getJson(`${node}/v1/status`)).height > ours.height || undefined);
    return undefined;
  });

  const shards = await ranking();
  assert.deepEqual(shards, await ranking(other.api));
  assert.ok(shards.every((it) => it.recent_verdicts > 0 || it.shard === SHARDS));
  const inUse = shards.filter((it) => !it.state.retired || it.state.open_wait_us !== null);
  const waits = inUse.map((it) => Math.max(it.longest_wait_us ?? 0, it.state.open_wait_us ?? 0));
  assert.deepEqual(waits, [...waits].sort((a, b) => b - a));

  await page.reload();
  await assertFitsAPhone(page);
  const rows = page.locator("#ranking tbody tr");
  const cells = await rows.evaluateAll((all) => all.map((row) => [row.dataset.key, row.children[1]?.textContent, row.children[3]?.textContent]));
  const listed = new Map(cells.map(([key, wait]) => [Number(key), microseconds(wait ?? "")]));
  assert.deepEqual([cells.length, listed.size], [shards.length, shards.length]);
  const shownInUse = cells.filter(([key]) => inUse.some((it) => it.shard === Number(key)));
  const shown = shownInUse.map(([, ...both]) => Math.max(...both.map((it) => microseconds(it ?? "") || 0)));
  assert.deepEqual(shown, [...shown].sort((a, b) => b - a));
  const metrics = await (await fetch(`${node}/metrics`)).text();
  for (const { shard, longest_wait_us, state } of shards) {
    if (longest_wait_us === null) continue;
    // The page adds outages and the wait before logging, as the node's account of each block does.
    const longest = await longestByAccounts(shard);
    assert.ok(longest >= longest_wait_us && Math.abs((listed.get(shard) ?? NaN) / longest - 1) < 0.01, `shard ${shard}`);
    const series = `lattice_shard_longest_wait_seconds{shard="${shard}"} ${longest_wait_us / 1e6}\n`;
    assert.equal(metrics.includes(series), !state.retired, series);
  }

  /** @param {string} api */
  const grid = async (api) => {
    await page.goto(api);
    await assertFitsAPhone(page);
    return page.locator("#shards").innerHTML();
  };
  assert.equal(await grid(other.api), await grid(node));
  assert.equal(await page.locator(`.shard[data-key="${shard}"] .rejected`).count(), 1);
  assert.equal(await page.locator(".shard:not(:has(.slot))").count(), 0);
  assert.deepEqual(problems, []);
});
