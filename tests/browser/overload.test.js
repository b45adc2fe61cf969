// A network that gets more blocks than it can check.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { LATTICE, eventually, openTab } from "./harness.js";
import { getJson, startNetwork } from "./network.js";

const { node } = await startNetwork("tests/browser/overload.toml");

test("an overload is the first thing on every live page, and fails `status`", async (t) => {
  const { page, problems } = await openTab(t, node);
  await page.goto(node);
  await page.locator("#condition > :first-child", { hasText: /coming faster than they get verdicts/ }).waitFor();
  const { status, stdout } = spawnSync(LATTICE, ["status", "--node", node], { encoding: "utf8" });
  assert.match(stdout, /warning: blocks are coming faster than they get verdicts/);
  assert.equal(status, 1);
  assert.deepEqual(problems, []);
});

test("an undisputed rejection and its alarm each have one cause", async (t) => {
  const { shard, slot } = await eventually(async () => {
    const { verdicts } = await getJson(`${node}/v1/verdicts?limit=1000`);
    return verdicts.find((/** @type {{reason: string}} */ verdict) => verdict.reason === "refused");
  });
  const { page } = await openTab(t, node);
  await page.goto(`${node}/blocks/${shard}/${slot}`);
  const cause = "It was rejected, since the validators who ran it would not vouch for it.";
  assert.equal(await page.locator("#summary").innerText(), cause);
  await page.goto(node);
  assert.match(await page.locator("#alarms").innerText(), /bad-producer The shard's producer sent a block/);
});
