// A browser's event stream, while its node comes and goes.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { resolve } from "node:path";
import { test } from "node:test";
import { LATTICE, eventually, openTab, scratch } from "./harness.js";

const [lattice, cwd] = [resolve(LATTICE), scratch()];
// A loopback address of its own, so that the ports are free.
const host = `127.${randomInt(1, 255)}.${randomInt(256)}.1`;
const node = `http://${host}:7700`;
const VALIDATORS = [0, 1, 2, 3];

/** @param {string} line */
const run = (line) => execFileSync(lattice, line.split(" "), { cwd });
/** @param {number} slot */
const submit = (slot) => run(`submit --key p.key --slot ${slot} --node ${host}:7701`);

test("an event stream resumes by itself after its node restarts", async (t) => {
  for (const v of VALIDATORS) run(`keygen v${v} --address ${host}:760${v}`);
  run("keygen p");
  run("genesis --name t --producers p.pub --validators v0.pub v1.pub v2.pub v3.pub");
  for (const v of VALIDATORS) run(`init --key v${v}.key --data d${v}`);
  /** @param {number} v */
  const start = (v) => {
    const line = `node --key v${v}.key --data d${v} --api ${host}:770${v}`;
    const child = spawn(lattice, line.split(" "), { cwd, stdio: "ignore" });
    t.after(() => child.kill("SIGKILL"));
    return child;
  };
  const [first, ...others] = VALIDATORS.map(start);
  assert.ok(first);
  submit(1);

  const { page } = await openTab(t, node);
  await page.goto(`${node}/v1/status`);
  const slots = await page.evaluateHandle(() => {
    /** @type {number[]} */
    const seen = [];
    const stream = new globalThis.EventSource("/v1/events?after=0");
    stream.addEventListener("verdict", (event) => seen.push(JSON.parse(event.data).slot));
    return seen;
  });
  await page.waitForFunction((seen) => seen.length >= 1, slots);

  first.kill();
  await once(first, "exit");
  submit(2);
  // Without its peers, the node goes on catching up until the browser has been turned away.
  for (const other of others) other.kill("SIGSTOP");
  const turnedAway = page.waitForResponse(/events/);
  start(0);
  await turnedAway;
  for (const other of others) other.kill("SIGCONT");

  await eventually(async () => ((await slots.jsonValue()).length >= 2 ? true : undefined));
  assert.deepEqual(await slots.jsonValue(), [1, 2]);
});
