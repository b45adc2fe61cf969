// The page of a dispute that is still open.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually, openTab } from "./harness.js";
import { getJson, startNetwork } from "./network.js";

const { node } = await startNetwork("tests/browser/dispute.toml");

test("a backer is not missing from an open dispute", async (t) => {
  const { page, problems } = await openTab(t, node);
  const { text, path } = await eventually(async () => {
    /** @type {{shard: number, slot: number, disputed_us: number | null}[]} */
    const blocks = (await getJson(`${node}/v1/blocks`)).blocks ?? [];
    const block = blocks.find((it) => it.disputed_us !== null);
    if (!block) return undefined;
    const path = `/blocks/${block.shard}/${block.slot}`;
    await page.goto(node + path);
    const text = (await page.locator("main").textContent()) ?? "";
    return /Estimates so far/.test(text) ? { text, path } : undefined;
  });
  assert.equal((await getJson(`${node}/v1${path}`)).backers.length, 1);
  // It may have reported before the dispute opened. The plot's first row agrees either way.
  assert.match(text, /The rows count reports, and ([01]) of 1 backer sent one so far.*Backers\1/s);
  assert.deepEqual(problems, []);
});
