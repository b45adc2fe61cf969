// A run whose validators are paused from outside. That excuses no wait, but it must be shown.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import { assertFitsAPhone, eventually, openTab } from "./harness.js";
import { getJson, startNetwork } from "./network.js";

const PAUSE_S = 35;
const { out, members, node, ended } = await startNetwork("tests/browser/hang.toml");

await eventually(async () => (await getJson(`${node}/v1/status`)).verdict_count > 0 || undefined);
for (const { pid } of members.slice(2)) process.kill(pid, "SIGSTOP");
await setTimeout(PAUSE_S * 1000);
for (const { pid } of members.slice(2)) process.kill(pid, "SIGCONT");
await ended;

test("the report shows the silence and the time without a quorum, and excuses neither", async (t) => {
  const report = pathToFileURL(join(out, "report.html")).href;
  const { page, problems } = await openTab(t, report);
  await page.goto(report);
  const figures = await page.locator("#figures").innerText();
  assert.ok(Math.abs(Number(/Time without a quorum\s+(\d+) s/.exec(figures)?.[1]) - PAUSE_S) <= 4, figures);
  assert.match(figures, /2 unreachable at times/);
  assert.doesNotMatch(figures, /Longest, with a quorum/);
  assert.equal(await page.locator("#waits .outage rect").count(), 1);
  assert.match((await page.locator("#waits .outside-fault").textContent()) ?? "", /: 2 validators/);
  assert.match(await page.locator("header").innerText(), /, 1 shard, /);
  assert.equal(JSON.parse(readFileSync(join(out, "summary.json"), "utf8")).outage_s, 0);
  await assertFitsAPhone(page);
  assert.deepEqual(problems, []);
});

test("a surviving node has logged the stall's start, its end and who was silent", () => {
  const log = readFileSync(join(out, "logs", "validator-0.log"), "utf8");
  const [start = "", end = "", ...more] = log.split("\n").filter((line) => line.includes("finality"));
  assert.match(start, /finality stalled .*seconds=1\d quorum=3 silent_count=2 silent="2-3" all_asked=true/);
  assert.ok(Number(/finality resumed .*seconds=(\d+) silent="2-3"/.exec(end)?.[1]) >= PAUSE_S - 2, end);
  assert.deepEqual(more, []);
});
