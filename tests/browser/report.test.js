// The report of a 900-validator simulation, opened from a file.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { LATTICE, assertFitsAPhone, assertShowsWhoFell, openTab, readVerdicts, scratch } from "./harness.js";

const NAME = "</title><script>steady</script> & co";
const out = scratch();
const scenario = join(out, "scenario.toml");
const steady = readFileSync("scenarios/steady.toml", "utf8");
writeFileSync(scenario, steady.replace(/^name = .*/m, `name = "${NAME}"`));
execFileSync(LATTICE, ["sim", scenario, "--out", out]);
const report = pathToFileURL(join(out, "report.html")).href;

test("the report stands alone and shows the faults, the promises and the name as text", async (t) => {
  const { page, problems } = await openTab(t, report);
  await page.goto(report);
  assert.equal(await page.locator("h1").innerText(), NAME);
  assert.equal(await page.locator("script").count(), 0);
  assert.equal(await page.locator("#promises .badge.good").count(), 8);
  assert.equal(await page.locator("#waits .fault").count(), steady.split("[[event]]").length - 1);
  assert.deepEqual(problems, []);
});

test("every dispute opens into a plot of who fell outside", async (t) => {
  const { page } = await openTab(t, report);
  await page.goto(report);
  const disputes = readVerdicts(out).filter((verdict) => verdict.disputed);
  assert.equal(await page.locator("details").count(), disputes.length);
  const slashing = disputes.filter((verdict) => verdict.slashed.length > 0);
  assert.ok(slashing.length > 0);
  for (const verdict of slashing) {
    const title = page.getByText(`Shard ${verdict.shard}, slot ${verdict.slot}`, { exact: true });
    const details = page.locator("details", { has: title });
    const plot = details.locator("svg.dispute");
    if (await plot.isHidden()) await title.click();
    await assertShowsWhoFell(plot, verdict);
    assert.match(await details.locator(".story").innerText(), /opened because .* since .* slashed/);
  }
  await assertFitsAPhone(page);
});
