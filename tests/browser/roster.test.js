// The Validators page with 900 validators, from `crates/pages/examples/roster.rs`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { LATTICE, assertFitsAPhone, openTab } from "./harness.js";

test("900 validators fit a phone, and the legend counts what the table flags", async (t) => {
  const { page } = await openTab(t, "about:");
  const example = join(dirname(LATTICE), "examples/roster");
  await page.setContent(execFileSync(example, { encoding: "utf8" }));
  assert.deepEqual(await page.locator("#executors td").allInnerTexts(), ["1.5.0", "772", "1.4.0", "128"]);
  const rows = await page.locator("#validators tbody tr").allInnerTexts();
  assert.equal(rows.length, 900);
  assert.match(rows[0] ?? "", /down/);
  const legend = (await page.locator(".legend li").allInnerTexts()).map((text) => text.trim());
  /** @param {RegExp} flags */
  const count = (flags) => rows.filter((row) => flags.test(row)).length;
  assert.deepEqual(legend.slice(0, 4), [
    `${900 - count(/absent|benched/)} in good standing`,
    ...["absent", "benched", "slashed"].map((flag) => `${count(new RegExp(flag))} ${flag}`),
  ]);
  assert.deepEqual([count(/only if the bench is full/), count(/in 50 min/)], [50, 16]);
  await assertFitsAPhone(page);
});
