// The overview of a busy network can be read and clicked. The tests run in order.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertFitsAPhone, eventually, openTab } from "./harness.js";
import { startNetwork } from "./network.js";

const { members, node } = await startNetwork("tests/browser/steady.toml");

/** @param {import("playwright-core").Locator} part */
const boxOf = async (part) => (await part.boundingBox()) ?? assert.fail("it is not shown");

test("the tables above the recent disputes keep their height", async (t) => {
  const { page } = await openTab(t, node);
  await page.goto(node);
  const [gaps, rowCounts] = [new Set(), new Set()];
  await eventually(async () => {
    const [gap, rows] = await page.locator("main").evaluate((main) => {
      /** @param {string} name */
      const top = (name) => main.querySelector(name)?.getBoundingClientRect().top ?? NaN;
      return [top("#closed") - top("#open"), main.querySelectorAll("#open tr, #waiting tr").length];
    });
    gaps.add(gap);
    return rowCounts.add(rows).size > 1 || undefined;
  });
  assert.equal(gaps.size, 1);
});

test("a square stays under a pointer that aims at it, and the grid moves on afterwards", async (t) => {
  const { page, problems } = await openTab(t, node);
  await page.goto(node);
  const row = page.locator("#shards .shard").first();
  await row.locator(".slot").nth(11).waitFor();
  await row.locator(".number").hover();
  const square = row.locator(".slot").last();
  const [path, { x, y }] = [await square.getAttribute("href"), await boxOf(square)];
  for (let refresh = 0; refresh < 4; refresh++) {
    await page.mouse.move(x + 3 + refresh, y + 6);
    await page.waitForRequest(page.url());
  }
  assert.equal(await page.locator("a:hover").getAttribute("href"), path);
  await eventually(async () => (await square.getAttribute("href")) !== path || undefined);
  assert.deepEqual(problems, []);
});

test("an open dispute is a readable row on a phone", async (t) => {
  const { page } = await openTab(t, node);
  // Without these, a dispute stays open past its quorum, and the page says why.
  const stopped = members.slice(7);
  for (const { pid } of stopped) process.kill(pid, "SIGSTOP");
  t.after(() => stopped.forEach(({ pid }) => process.kill(pid, "SIGCONT")));
  await page.setViewportSize({ width: 390, height: 800 });
  await page.goto(node);
  const why = page.locator("#open").getByText("Its dispute has").first();
  await why.waitFor();
  await page.route(page.url(), (route) => route.abort());
  assert.ok((await boxOf(why)).width > 300);
  assert.ok((await boxOf(page.locator("#open tbody tr").first())).height < 35);
  await assertFitsAPhone(page);
});
