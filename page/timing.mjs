// Times each view against a running cluster, from the start of navigation until it is painted.
// node timing.mjs "$(fabricwise ui)" SRC DST SINCE UNTIL DEVICE

import { execSync } from "node:child_process";
import { chromium } from "@playwright/test";

const RUNS = 5;
const [link, src, dst, since, until, device] = process.argv.slice(2);
const why = { src, dst, since, until };
const views = [
  ["ask", {}, { completion: "#src-choices option" }],
  [
    "why",
    why,
    {
      verdict: "[aria-label=Verdict]",
      path: "[aria-label=Path] svg",
      proof: "[aria-label=Proof] .vertex",
      timeline: ".chart canvas",
    },
  ],
  [
    "browse",
    { view: "browse", device, relation: "route", at: until },
    { table: "[aria-label=Entries] table", devices: "#device-choices option" },
  ],
  ["changes", { view: "changes", since, until }, { list: "h1" }],
  ["losses", { view: "losses", since, until }, { list: "h1" }],
  ["health", { view: "health" }, { report: "h1" }],
];

/** Runs in the page. A task that is queued from a frame's callback follows its paint. */
function watch(parts) {
  window.painted = {};
  const waiting = new Map(Object.entries(parts));
  const look = () => {
    for (const [name, selector] of waiting) {
      if (!document.querySelector(selector)) continue;
      waiting.delete(name);
      setTimeout(() => {
        window.painted[name] = Math.round(performance.now());
      });
    }
    if (waiting.size > 0) requestAnimationFrame(look);
  };
  look();
}

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim(),
});
const context = await browser.newContext({ ignoreHTTPSErrors: true });
const first = await context.newPage();
await first.goto(link);
await first.getByLabel("Source").waitFor();
await first.close();

for (const [view, place, parts] of views) {
  const runs = [];
  for (let run = 1; run <= RUNS; run++) {
    const page = await context.newPage();
    await page.addInitScript(watch, parts);
    await page.goto(new URL(`/?${new URLSearchParams(place)}`, link).href);
    const total = Object.keys(parts).length;
    await page.waitForFunction((total) => Object.keys(window.painted).length === total, total);
    runs.push(await page.evaluate(() => window.painted));
    if (run === RUNS) await page.screenshot({ path: `target/timing/${view}.png`, fullPage: true });
    await page.close();
  }
  for (const part of Object.keys(parts)) {
    console.log(`${view} ${part}: ${runs.map((run) => run[part]).join(" ")} ms`);
  }
}
await browser.close();
