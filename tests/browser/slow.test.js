// Why a block is slow, on a network of 7 that loses first two validators and then its quorum. The tests run in order.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { LATTICE, assertFitsAPhone, eventually, openTab } from "./harness.js";
import { getJson, startNetwork } from "./network.js";

/** @typedef {{shard: number, slot: number, phase: string, logged_us: number, report_count: number}} Open */

const OUTAGE_S = 20;
const { members, node } = await startNetwork("tests/browser/slow.toml");
const [, restarted, , , , ...dead] = members;
assert.ok(restarted);

/** @returns {Promise<Open[]>} */
const openBlocks = async () => (await getJson(`${node}/v1/blocks`)).blocks;
/** @param {Open} block */
const name = ({ shard, slot }) => `${shard}/${slot}`;
/** @param {Open} block */
const explain = (block) => execFileSync(LATTICE, ["explain", name(block), "--node", node], { encoding: "utf8" });

/** The oldest block that still needs votes. One that has been voted bad waits only for an objection. */
async function oldestUndecided() {
  const undisputed = (await openBlocks()).filter((block) => block.phase !== "disputed");
  for (const block of undisputed.sort((a, b) => a.logged_us - b.logged_us)) {
    if ((await getJson(`${node}/v1/blocks/${name(block)}`)).class === null) return block;
  }
  return undefined;
}

await eventually(async () => (await getJson(`${node}/v1/status`)).verdict_count > 0 || undefined);
for (const { pid } of dead) process.kill(pid, "SIGKILL");
const disputed = await eventually(async () =>
  (await openBlocks()).find((block) => block.phase === "disputed" && block.report_count === 5),
);

test("a dispute with exactly a quorum says why it is still open, for whom, and until when", async (t) => {
  const { page, problems } = await openTab(t, node);
  const why = /has 5 reports, and a quorum is 5: .* more than a quorum to slash .* ends in \d+ s at the latest/;
  await page.goto(node);
  assert.match(await page.locator("#open").innerText(), why);
  await page.locator("#open").getByRole("link", { name: name(disputed), exact: true }).click();
  assert.match(await page.locator("#summary").innerText(), why);
  assert.equal(await page.locator("#awaited").innerText(), "It awaits validators 5 6.");
  assert.match(explain(disputed), /disputed after .*\n.*logged.*\n.*backed.*\n.*disputed.*\n.*quorum.*\n.*votes.*\n.*awaits.*\[5, 6\]/);
  assert.deepEqual(problems, []);
});

test("an undisputed block says what it waits for, and open blocks are listed oldest first", async (t) => {
  await eventually(async () => {
    if (!(await oldestUndecided())) return undefined;
    process.kill(restarted.pid, "SIGSTOP");
    await setTimeout(1500);
    if (await oldestUndecided()) return true;
    process.kill(restarted.pid, "SIGCONT");
    return undefined;
  });
  await setTimeout(OUTAGE_S * 1000);

  const { page, problems } = await openTab(t, node);
  const blocks = await openBlocks();
  await page.goto(node);
  await page.getByRole("link", { name: "All open blocks" }).click();
  await page.waitForURL(`${node}/blocks`);
  const rows = (await page.locator("#waiting tbody tr").allInnerTexts()).map((row) => row.split("\t"));
  const logged = rows.filter(([, step]) => step !== "not logged yet");
  assert.deepEqual(logged.map(([block]) => block).sort(), blocks.map(name).sort());
  /** @param {string[]} row */
  const waitS = ([, , , , wait = ""]) => parseFloat(wait) / (wait.endsWith("ms") ? 1000 : 1);
  assert.deepEqual(rows.map(waitS), rows.map(waitS).sort((a, b) => b - a));
  for (const row of logged) {
    const { age_us, unlogged_us } = await getJson(`${node}/v1/blocks/${row[0]}`);
    assert.ok(waitS(row) >= OUTAGE_S && waitS(row) < (age_us + unlogged_us) / 1e6 + 0.1, row.join());
  }
  await assertFitsAPhone(page);

  const waiting = await oldestUndecided();
  assert.ok(waiting);
  await page.goto(`${node}/blocks/${name(waiting)}`);
  const text = await page.locator("main").innerText();
  const summary = await page.locator("#summary").innerText();
  const { needs } = await getJson(`${node}/v1/blocks/${name(waiting)}`);
  if (waiting.phase === "backing" && needs === 0) {
    assert.match(summary, /waits for its tie to be broken: .* in \d+ s at the latest/);
  } else {
    assert.match(summary, /waits for (backers|checkers): .*[1-9] more/);
  }
  assert.match(summary, /^It waits for a quorum of 5/);
  await page.locator("#awaited", { hasText: "It awaits validators 1 5 6." }).waitFor();
  assert.ok(Number(/In the log for\s+([\d.]+) s/.exec(text)?.[1]) >= OUTAGE_S, text);
  assert.doesNotMatch(text, /a quorum is/);
  assert.deepEqual(problems, []);
});

test("a node that restarts without a quorum names those who are down", async (t) => {
  const [third] = members.slice(4);
  assert.ok(third);
  process.kill(third.pid, "SIGSTOP");
  t.after(() => process.kill(third.pid, "SIGCONT"));
  process.kill(restarted.pid, "SIGKILL");
  await setTimeout(500);
  const [program, ...rest] = restarted.command;
  const child = spawn(program, rest, { stdio: "ignore" });
  child.unref();
  process.on("exit", () => child.kill("SIGKILL"));
  await eventually(() => fetch(`${restarted.api}/health`).catch(() => undefined));

  const { page } = await openTab(t, restarted.api);
  await page.goto(restarted.api);
  await page.locator("#up", { hasText: /^4 of 7 up/ }).waitFor();
  await page.getByRole("link", { name: "See who is down" }).click();
  await page.locator("#validators").waitFor();
  const down = page.locator("#validators tr", { has: page.locator(".badge.bad") });
  assert.deepEqual((await down.locator("a").allInnerTexts()).sort(), ["4", "5", "6"]);
});

test("a dispute that spans an outage shows its real length, and its alarm one cause", async (t) => {
  await eventually(async () => (await fetch(`${restarted.api}/v1/verdicts/${name(disputed)}`)).ok || undefined);
  const { closed_us, disputed_us } = await getJson(`${restarted.api}/v1/verdicts/${name(disputed)}`);
  // One node saw the outage, and the other was restarted in it.
  for (const api of [restarted.api, node]) {
    const { page, problems } = await openTab(t, api);
    await eventually(async () => (await fetch(`${api}/v1/verdicts/${name(disputed)}`)).ok || undefined);
    await page.goto(`${api}/blocks/${name(disputed)}`);
    const shown = Number(/in dispute for\s+([\d.]+) s/.exec(await page.locator("main").innerText())?.[1]);
    assert.ok(shown > (closed_us - disputed_us) / 1e6 + OUTAGE_S - 5, `${shown} s at ${api}`);
    await page.goto(api);
    assert.match(await page.locator("#alarms").innerText(), /inconclusive The dispute rejected the block, but/);
    assert.deepEqual(problems, []);
  }
});
