// What the browser tests share: Chromium, the built command, and a folder for a run.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";

export const LATTICE = process.env.LATTICE ?? "target/debug/lattice";

/** Only keeps a failing test from hanging. */
const PATIENCE_MS = 120_000;

/**
 * @typedef {object} Verdict
 * @property {number} sequence
 * @property {number} shard
 * @property {number} slot
 * @property {boolean} disputed
 * @property {number[]} slashed
 * @property {{validator: number}[]} reports
 */

const onPath = () => execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? onPath() });
after(() => browser.close());

/** @returns {string} A new folder, removed when the tests end. */
export function scratch() {
  const folder = mkdtempSync(join(tmpdir(), "lattice-browser-"));
  process.on("exit", () => rmSync(folder, { recursive: true, force: true }));
  return folder;
}

/**
 * @param {string} folder
 * @returns {Verdict[]}
 */
export function readVerdicts(folder) {
  const lines = readFileSync(join(folder, "verdicts.jsonl"), "utf8").trim().split("\n");
  return lines.map((line) => JSON.parse(line));
}

/**
 * @template T
 * @param {() => Promise<T | undefined>} attempt
 * @returns {Promise<T>} Its first answer.
 */
export async function eventually(attempt) {
  for (let waited = 0; waited < PATIENCE_MS; waited += 100) {
    const answer = await attempt();
    if (answer !== undefined) return answer;
    await setTimeout(100);
  }
  assert.fail("no answer came");
}

/**
 * Opens a tab that notes script errors, policy violations and requests to anywhere else.
 * @param {import("node:test").TestContext} test
 * @param {string} home What every URL must start with.
 */
export async function openTab(test, home) {
  const page = await browser.newPage();
  test.after(() => page.close());
  page.setDefaultTimeout(PATIENCE_MS);
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) problems.push(message.text());
  });
  page.on("request", (request) => {
    if (!request.url().startsWith(home)) problems.push(`requested ${request.url()}`);
  });
  return { page, problems };
}

/**
 * Checks that a plot rings exactly the slashed, and draws each of them beyond a bound.
 * @param {import("playwright-core").Locator} plot
 * @param {Verdict} verdict
 */
export async function assertShowsWhoFell(plot, verdict) {
  const description = `${verdict.reports.length} estimates, ${verdict.slashed.length} outside`;
  assert.ok((await plot.getAttribute("aria-label"))?.startsWith(description));
  const titles = await plot.locator(".outside title").allTextContents();
  const ringed = titles.map((title) => Number(/\d+/.exec(title))).sort((a, b) => a - b);
  assert.deepEqual(ringed, verdict.slashed);

  /**
   * In hundredths of a pixel. A mark that is drawn on a bound differs from it by the browser's rounding.
   * @param {string} selector
   */
  const centres = (selector) =>
    plot.locator(selector).evaluateAll((marks) =>
      marks.map((mark) => mark.getBoundingClientRect()).map((box) => Math.round(100 * (box.x + box.width / 2))),
    );
  const [least = NaN, most = Infinity] = await centres(".bound line");
  const quantiles = await centres(".quantile line");
  assert.ok(quantiles.length > 0 && quantiles.every((x) => least < x && x < most));
  assert.ok((await centres(".outside path")).every((x) => x <= least || x >= most));
}

/**
 * Checks that at 390 px nothing scrolls sideways, and no plot or label is cut off or shrunk.
 * @param {import("playwright-core").Page} page
 */
export async function assertFitsAPhone(page) {
  await page.setViewportSize({ width: 390, height: 800 });
  const misfits = await page.locator("html, section, .plot, .plot text").evaluateAll((parts) =>
    parts
      .filter((part) => {
        const frame = part.closest("figure")?.getBoundingClientRect();
        if (!frame) return part.scrollWidth > part.clientWidth;
        const { left, right, height } = part.getBoundingClientRect();
        return height > 0 && (left < frame.left || right > frame.right || height < 11);
      })
      .map((part) => `${part.nodeName} ${part.textContent.slice(0, 40)}`),
  );
  assert.deepEqual(misfits, [], page.url());
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string} text
 */
export async function search(page, text) {
  await page.getByRole("searchbox").fill(text);
  await Promise.all([page.waitForEvent("load"), page.keyboard.press("Enter")]);
}
