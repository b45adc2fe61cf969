// What an operator does with the live pages, on one network of 30. The tests run in order.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
import { assertFitsAPhone, eventually, openTab, search } from "./harness.js";
import { getJson, startNetwork } from "./network.js";

const { members, node } = await startNetwork("tests/browser/operator.toml");

/** @returns {Promise<import("./harness.js").Verdict>} The verdict on the invalid block. */
const dispute = () =>
  eventually(async () => {
    const { verdicts } = await getJson(`${node}/v1/verdicts?limit=1000`);
    return verdicts.find((/** @type {{slashed: number[]}} */ verdict) => verdict.slashed.length > 0);
  });

/**
 * @param {import("playwright-core").Page} page
 * @param {number} count
 */
async function refreshes(page, count) {
  // The request after them shows that the last has been applied.
  for (let seen = 0; seen <= count; seen++) await page.waitForRequest(page.url());
}

test("the Validators page follows a slash, and its legend has the API's counts", async (t) => {
  const { page, problems } = await openTab(t, node);
  await page.goto(`${node}/validators`);
  assert.equal(await page.locator("#validators .badge", { hasText: "slashed" }).count(), 0);
  const { slashed } = await dispute();
  const row = page.locator(`tr[data-key="${slashed[0]}"]`);
  await row.getByText("slashed").waitFor();
  assert.match(await row.innerText(), /\s0\s+slashed benched\s+only if the bench is full/);

  await eventually(async () => {
    /** @type {{validators: {benched: boolean, absent: boolean}[]}} */
    const { validators } = await getJson(`${node}/v1/validators`);
    const counts = [
      `${validators.filter((entry) => !entry.benched && !entry.absent).length} in good standing`,
      `${validators.filter((entry) => entry.benched).length} benched`,
      `${slashed.length} slashed`,
    ];
    const legend = (await page.locator(".legend li").allInnerTexts()).map((text) => text.trim());
    return counts.every((count) => legend.includes(count)) || undefined;
  });
  assert.deepEqual(problems, []);
});

test("a validator's page leads to the dispute that slashed it, which is told in words", async (t) => {
  const { page, problems } = await openTab(t, node);
  const { shard, slot, sequence, slashed } = await dispute();
  await page.goto(`${node}/validators`);
  await page.locator(`a[href="/validators/${slashed[0]}"]`).click();
  const standing = await page.locator("#standing").innerText();
  assert.match(standing, /Stake\s+0\s+Ratio\s+[\d.]+\s+Slashes\s+1\s+Bench\s+ends only if the bench is full/);
  assert.match(standing, new RegExp(`backed a block.* in the dispute over ${shard}/${slot}`));
  assert.match(await page.locator("#slashes").innerText(), /found it invalid\s+1,000,000,000/);
  const { penalties } = await getJson(`${node}/v1/validators/${slashed[0]}`);
  assert.deepEqual(penalties, [{ sequence, shard, slot, side: "too-low", lost: 1e9 }]);

  await page.locator("#slashes a").first().click();
  await page.waitForURL(`${node}/blocks/${shard}/${slot}`);
  const story = await page.locator(".story").innerText();
  assert.match(story, /opened because a checker, validator \d+, reported that the block's result is wrong/);
  assert.match(story, /rejected, since a quorum refuted \d backers/);
  const rows = await page.locator("table.slashed tbody tr").allInnerTexts();
  assert.equal(rows.length, slashed.length);
  for (const row of rows) assert.match(row, /called the block valid, and \d+ found it invalid\s+1,000,000,000/);
  assert.deepEqual(problems, []);
});

test("focus and scrolling survive refreshes, even if the link leaves its list", async (t) => {
  const { page } = await openTab(t, node);
  await page.setViewportSize({ width: 390, height: 400 });
  await page.goto(node);
  await page.locator("#shards .shard").first().locator(".slot").nth(11).waitFor();
  // A disputed slot would not leave.
  await page.locator("#shards a.accepted").first().focus();
  const focused = page.locator("#shards a:focus");
  const path = await focused.getAttribute("href");
  await page.locator("#shards").evaluate((section) => section.scrollIntoView());
  const top = async () => (await page.locator("#shards").boundingBox())?.y ?? NaN;
  const before = await top();
  await refreshes(page, 3);
  await focused.and(page.locator(".gone")).waitFor();
  assert.ok(Math.abs((await top()) - before) < 2);
  await page.keyboard.press("Enter");
  await page.waitForURL(node + path);
});

test("every page fits a phone", async (t) => {
  const { page } = await openTab(t, node);
  const { shard, slot, slashed } = await dispute();
  const paths = ["", "validators", `validators/${slashed[0]}`, `blocks/${shard}/${slot}`, "history", "disputes"];
  for (const path of paths) {
    await page.goto(`${node}/${path}`);
    await assertFitsAPhone(page);
  }
});

test("a mistyped address or search gets a page, and a program still gets JSON", async (t) => {
  const { page, problems } = await openTab(t, node);
  for (const path of ["validatrs", "blocks/0/x", "blocks/9/1", "shards/2", "validators/30", "history?before=x"]) {
    assert.equal((await page.goto(`${node}/${path}`))?.status(), 404, path);
    assert.match(await page.locator("#missing").innerText(), /There is no/);
  }
  assert.equal((await page.goto(`${node}/shards?from=x`))?.status(), 200);
  await search(page, "<b>bold</b>");
  assert.match(await page.locator("#missing").innerText(), /Nothing matches “<b>bold<\/b>”/);
  assert.equal((await getJson(`${node}/validatrs`)).code, "not-found");
  assert.deepEqual(problems, []);
});

test("a page says that it is stale, and after a restart all history can be found", async (t) => {
  const { page, problems } = await openTab(t, node);
  const { shard, slot, sequence } = await dispute();
  await eventually(async () => (await getJson(`${node}/v1/status`)).verdict_count > 30 || undefined);
  await page.goto(`${node}/validators`);
  process.kill(members[0].pid, "SIGKILL");
  await page.getByText(/this page is stale. It is from \d/).waitFor();
  const [program, ...rest] = members[0].command;
  const restarted = spawn(program, rest, { stdio: "ignore" });
  t.after(() => restarted.kill("SIGKILL"));
  await page.locator("#offline").waitFor({ state: "hidden" });
  await eventually(async () => (await fetch(`${node}/health`)).ok || undefined);

  await page.getByRole("link", { name: "Disputes" }).click();
  await page.locator("#disputes").getByRole("link", { name: `${shard}/${slot}`, exact: true }).waitFor();

  await page.getByRole("link", { name: "History" }).click();
  await page.waitForURL(`${node}/history`);
  const newest = async () => Number(await page.locator("#history tbody tr").first().getAttribute("data-key"));
  const first = await newest();
  await page.locator("#newer").waitFor();
  assert.equal(await newest(), first, "the list stands still while verdicts come");
  await page.reload();
  const total = (await newest()) + 1;
  assert.ok(total > first + 1 && first >= 30);
  const listed = [];
  for (;;) {
    const rows = page.locator("#history tbody tr");
    listed.push(...(await rows.evaluateAll((all) => all.map((row) => Number(row.dataset.key)))));
    if ((await page.locator("#older").count()) === 0) break;
    await Promise.all([page.waitForEvent("load"), page.locator("#older").click()]);
  }
  assert.deepEqual(listed, [...Array(total).keys()].reverse());

  for (const text of [`${shard}/${slot}`, `verdict ${sequence}`]) {
    await search(page, text);
    assert.equal(page.url(), `${node}/blocks/${shard}/${slot}`);
  }
  await search(page, `slot ${slot} shard ${shard}`);
  assert.equal(page.url(), `${node}/blocks/${shard}/${slot}`);
  await search(page, "#22");
  assert.equal(page.url(), `${node}/validators/22`);
  await search(page, "7");
  assert.deepEqual(await page.locator("main a").allInnerTexts(), ["Validator 7", "Verdict 7"]);
  assert.deepEqual(problems, []);
});

test("the overview and the metrics say how many are up", async (t) => {
  // Validator 0 ended with the last test.
  const [watched, last, ...others] = members.slice(1);
  assert.ok(watched && last);
  const { page } = await openTab(t, watched.api);
  await page.goto(watched.api);
  await page.locator("#up.good", { hasText: /^29 of 30 up, 20 needed/ }).waitFor();
  for (const { pid } of others.slice(0, 9)) process.kill(pid, "SIGKILL");
  await page.locator("#up.bad", { hasText: /^20 of 30 up, 20 needed. One more loss/ }).waitFor();
  assert.match(await (await fetch(`${watched.api}/metrics`)).text(), /^lattice_peers_reached 19$/m);

  process.kill(last.pid, "SIGSTOP");
  await page.locator("#up.bad", { hasText: /^19 of 30 up, 20 needed. Too few/ }).waitFor();
  process.kill(last.pid, "SIGCONT");
  await page.locator("#up", { hasText: /^20 of 30 up/ }).waitFor();
  await page.getByRole("link", { name: "See who is down" }).click();
  await page.locator("#validators").waitFor();
  await eventually(async () => (await page.locator("#validators .badge.bad").count()) === 10 || undefined);
});
