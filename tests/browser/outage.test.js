// The report of a run whose validators are killed from outside, in the middle of a dispute.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { assertFitsAPhone, eventually, openTab } from "./harness.js";
import { getJson, startNetwork } from "./network.js";

const { out, members, ended } = await startNetwork("tests/browser/outage.toml");

test("the report shows the outage, the unfinished blocks and the open dispute", async (t) => {
  await eventually(async () => {
    const statuses = await Promise.all(members.map(({ api }) => getJson(`${api}/v1/status`)));
    return statuses.every((status) => status.open_disputes > 0) || undefined;
  });
  for (const { pid } of members.slice(4)) process.kill(pid, "SIGKILL");
  await ended;

  const lines = readFileSync(join(out, "blocks.jsonl"), "utf8").trim().split("\n");
  const unfinished = lines.map((line) => JSON.parse(line)).filter((b) => b.final_s === null);
  const report = pathToFileURL(join(out, "report.html")).href;
  const { page, problems } = await openTab(t, report);
  await page.goto(report);
  const headline = await page.locator("#headline").innerText();
  assert.match(headline, new RegExp(`${unfinished.length} blocks? had no verdict.*1 of them in dispute`));
  assert.match(headline, /no quorum for \d+ s/);
  assert.equal(await page.locator("#waits .outage rect").count(), 1);
  assert.match((await page.locator("#waits .outside-fault").textContent()) ?? "", /3 validators/);
  assert.match(await page.locator("#disputes").innerText(), /never closed slow block of 30 s/);
  await assertFitsAPhone(page);
  assert.deepEqual(problems, []);
});
