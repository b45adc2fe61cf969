// A network of real processes, which ends with the test file.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after } from "node:test";
import { LATTICE, eventually, scratch } from "./harness.js";

/** @typedef {{pid: number, api: string, command: [string, ...string[]]}} Member */

/** @param {string} scenario */
export async function startNetwork(scenario) {
  const out = scratch();
  // A small share leaves the machine to the browser, and to another test's network.
  const options = ["--out", out, "--cpu-share", "0.02"];
  const run = spawn(LATTICE, ["run", scenario, ...options], { stdio: "inherit" });
  const ended = once(run, "exit");
  const stop = async () => {
    run.kill("SIGINT");
    await ended;
  };
  after(stop);
  const file = join(out, "cluster.json");
  /** @type {[Member, ...Member[]]} */
  const members = await eventually(async () =>
    existsSync(file) ? JSON.parse(readFileSync(file, "utf8")).nodes : undefined,
  );
  return { out, members, node: members[0].api, stop, ended };
}

/** @param {string} url */
export const getJson = async (url) => (await fetch(url)).json();
