// The live page and the metrics of a real network.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { assertShowsWhoFell, openTab } from "./harness.js";
import { startNetwork } from "./network.js";

const { node, stop } = await startNetwork("tests/browser/live.toml");

test("a dispute can be followed from its opening to its verdict without reloading", async (t) => {
  const { page, problems } = await openTab(t, node);
  await page.goto(node);
  await page.locator("#open .quorum").waitFor();
  await page.locator("#open a").first().click();
  await page.locator("h2 .badge", { hasText: "rejected" }).waitFor();

  const answer = await fetch(page.url().replace("/blocks/", "/v1/verdicts/"));
  const verdict = await answer.json();
  assert.ok(verdict.slashed.length > 0);
  await assertShowsWhoFell(page.locator("svg.dispute"), verdict);
  assert.equal(await page.locator("table.slashed tbody tr").count(), verdict.slashed.length);
  await page.getByRole("link", { name: "SVG" }).click();
  await assertShowsWhoFell(page.locator("svg.dispute"), verdict);
  assert.deepEqual(problems, []);
});

test("the overview shows shards, the closed dispute and every validator", async (t) => {
  const { page, problems } = await openTab(t, node);
  await page.goto(node);
  await page.locator("#shards a.accepted").first().waitFor();
  assert.equal(await page.locator(".shard").count(), 2);
  assert.equal(await page.locator("#closed .badge.bad").count(), 1);
  assert.match((await page.locator("#ratios").textContent()) ?? "", /[1-9] slashed/);
  await page.getByRole("link", { name: "Validators" }).click();
  await page.locator("tbody tr").nth(12).waitFor();
  assert.match(await page.locator("tbody tr").first().innerText(), /\s(0|900,000,000)\s+slashed/);
  assert.deepEqual(problems, []);
});

test("promtool accepts the metrics, and the alerts, dashboard and manual match them", async () => {
  const metrics = await (await fetch(`${node}/metrics`)).text();
  const lint = spawnSync("promtool", ["check", "metrics"], { input: metrics, encoding: "utf8" });
  assert.equal(lint.status, 0, lint.error?.message ?? lint.stderr);

  assert.match(metrics, /^lattice_data_bytes [1-9]/m);
  assert.match(metrics, /^lattice_build_info{protocol="\d+",version="[\d.]+"} 1$/m);

  /** @param {string} text */
  const names = (text) =>
    new Set(text.replaceAll("_bucket", "").match(/\b(lattice|process)_\w+/g) ?? []);
  const served = names((metrics.match(/^# TYPE .*/gm) ?? []).join("\n"));
  assert.deepEqual(names(readFileSync("docs/monitoring.md", "utf8")), served);
  for (const file of ["monitoring/alerts.yml", "monitoring/dashboard.json"]) {
    const unknown = [...names(readFileSync(file, "utf8"))].filter((name) => !served.has(name));
    assert.deepEqual(unknown, [], file);
  }
});

test("the page says so when its node stops", async (t) => {
  const { page } = await openTab(t, node);
  await page.goto(node);
  assert.ok(await page.locator("#offline").isHidden());
  await stop();
  await page.locator("#offline").waitFor();
  assert.ok(await page.locator("#shards").isVisible());
});
