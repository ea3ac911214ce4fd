// What the page says where it knows only a part, and where the screen or a node gives it little.

import { expect, type Page } from "@playwright/test";
import { type Cluster, test } from "./cluster";
import { at } from "./recorded";
import { BY_HAND, heading, open, region } from "./visits";

/** Changes each reply of a route on its way to the page. */
// biome-ignore lint/suspicious/noExplicitAny: A reply is JSON.
function editReplies(page: Page, route: string, edit: (json: any, asked: URL) => object) {
  return page.route(`**/v1/${route}?*`, async (request) => {
    const json = await (await request.fetch()).json();
    await request.fulfill({ json: edit(json, new URL(request.request().url())) });
  });
}

const secondsIn = (cluster: Cluster, seconds: number) =>
  new Date(Date.parse(cluster.window.since) + seconds * 1000).toISOString();

test("W6900: a rewrite of some of the packets is not green", async ({ page, cluster }) => {
  await editReplies(page, "why", (json) => {
    const entry = { device: "edge-101", dst: "10.9.0.7/32", to: "10.9.3.9/32", all: false };
    const rewritten = [{ ...entry, time: at(2), ended: null, line: null }];
    return { ...json, context: { ...json.context, way_back: null, rewritten } };
  });
  await open(page, cluster, { src: "101", dst: "100", ...BY_HAND });
  await expect(heading(page)).toContainText(/^No loss, but REWRITTEN: some of the packets/);
  await expect(region(page, "Verdict")).toHaveClass(/doubtful/);
});

test("W6901: a question about a moment sees silent loss", async ({ page, cluster }) => {
  const moment = secondsIn(cluster, 80.5);
  await open(page, cluster, { src: "5", dst: "11", when: `${moment} to ${moment}` });
  await expect(heading(page)).toContainText("Unexplained: packets from rack 5 to rack 11");
});

test("W6902: each outage of the way back leads to its own cause", async ({ page, cluster }) => {
  await open(page, cluster, { src: "201", dst: "200", ...BY_HAND });
  const rows = region(page, "Verdict").locator("dd", { hasText: "Ask why" });
  await expect(rows).toHaveCount(2);
  await rows.filter({ hasText: "Was broken" }).getByRole("link").click();
  await expect(heading(page)).toContainText("twice.conf:1 was added");
  await page.goBack();
  await rows
    .filter({ hasText: "BROKEN: all" })
    .filter({ hasText: "still at" })
    .getByRole("link")
    .click();
  await expect(heading(page)).toContainText("twice.conf:2 was added");
});

test("W6903: an impact without counts says that nothing was counted", async ({ page, cluster }) => {
  await open(page, cluster, { view: "losses", change: "twice.conf:2", ...BY_HAND });
  await expect(heading(page)).toContainText(/^No packets were counted/);
  await expect(heading(page)).toContainText(/the tables break (at least )?1 rack pair/);
  await expect(page.getByRole("row", { name: "rack 200 to rack 201" })).toContainText(
    "not counted",
  );
});

for (const [what, part] of [
  ["its devices", { complete: false, devices: [] }],
  [
    "one device",
    { devices: [{ device: "a", unknown: true, lagging: false, records: 0, gaps: [] }] },
  ],
] as const) {
  test(`W6904: health that cannot know ${what} gives no "None" and no 0`, async ({
    page,
    cluster,
  }) => {
    await editReplies(page, "status", (json) => ({ ...json, ...part }));
    await open(page, cluster, { view: "health" });
    await expect(heading(page)).toContainText("an unknown number of devices lagging");
    for (const name of ["Gaps", "Lagging devices", "Retention"]) {
      await expect(region(page, name)).toContainText(/unknown/i);
      await expect(region(page, name)).not.toContainText(/None|nothing/);
    }
    await expect(page.locator(".verdict")).not.toContainText("state records a second");
  });
}

test("W6905: a list that cannot be renewed says so in its headline", async ({ page, cluster }) => {
  const json = { window: BY_HAND, missing: [], incidents: [] };
  await page.route("**/v1/incidents?*", (route) => route.fulfill({ json }));
  await open(page, cluster, { view: "incidents" });
  await expect(heading(page)).toHaveText("No incidents");

  await page.route("**/v1/incidents?*", (route) => route.abort());

  await expect(heading(page)).toContainText(/^Unknown: .*could not be renewed/);
});

test("W6906: a cut list of losses says so, and leads to more", async ({ page, cluster }) => {
  await editReplies(page, "losses", (json, asked) => {
    const limit = Number(asked.searchParams.get("limit"));
    const pairs = Array.from({ length: Math.min(limit, 300) }, (_, src) => ({
      ...json.pairs[0],
      racks: { src, dst: 999 },
    }));
    const missing = [{ device: "tor-1", reason: "gap" }];
    return { ...json, missing, truncated: limit < 300, pairs };
  });
  await open(page, cluster, { view: "losses", ...cluster.window });
  await expect(page.getByText("This list is cut")).toBeVisible();
  await page.getByRole("link", { name: "List more" }).click();
  await expect(page.locator("tbody tr")).toHaveCount(300);
  await expect(page.getByText("This list is cut")).toHaveCount(0);
});

test("W6906: so does a cut table, and a key finds any entry", async ({ page, cluster }) => {
  const table = { view: "browse", device: "repo", relation: "bulk", at: at(50) };
  await open(page, cluster, { ...table, limit: "500" });
  const entries = region(page, "Entries");
  await expect(entries).toContainText("This table is cut");
  await expect(entries.locator("tbody tr")).toHaveCount(200);
  await page.getByRole("button", { name: "Show 300 more" }).click();
  await expect(entries.locator("tbody tr")).toHaveCount(500);

  await page.getByRole("link", { name: "List more" }).click();
  await expect(heading(page)).toContainText(/^700 entries/);

  await page.getByLabel("Key").fill('{"n": 7}');
  await page.getByRole("button", { name: "Show", exact: true }).click();
  await expect(heading(page)).toContainText(/^1 entry/);
});

test("W6906: health leads to all of its gaps", async ({ page, cluster }) => {
  await editReplies(page, "status", (json) => {
    const gaps = Array.from({ length: 45 }, (_, n) => ({ from: at(n), to: at(n + 0.5) }));
    return { ...json, devices: [{ ...json.devices[0], gaps }] };
  });
  await open(page, cluster, { view: "health" });
  await region(page, "Gaps").getByRole("button", { name: "Show 25 more" }).click();
  await expect(region(page, "Gaps").locator("tbody tr")).toHaveCount(45);
});

test("W6907: an impact's window ends with the revert", async ({ page, cluster }) => {
  const replied = page.waitForResponse(/\/v1\/impact/);
  await open(page, cluster, { view: "losses", change: "acl.conf:41" });
  const { window } = await (await replied).json();
  // The line stood for 45 s.
  expect(Date.parse(window.until) - Date.parse(window.since)).toBeLessThan(50_000);
  await expect(page.getByText("worst first")).toContainText(window.until.slice(11, 19));
});

test("C6908: a frozen node is passed over, and a slow one is not", async ({ page, cluster }) => {
  await open(page, cluster, {});
  // The page's timers run on the test's clock. Its own node answers only while `alive`.
  await page.clock.install();
  await page.addInitScript(() => {
    const own = Object.assign(window, { alive: true, others: 0 });
    const real = fetch;
    window.fetch = (url, options) => {
      if (`${url}`.startsWith(location.origin)) {
        const quick = own.alive && !`${url}`.includes("/v1/losses");
        return quick ? Promise.resolve(new Response("{}")) : new Promise(() => {});
      }
      own.others++;
      return real(url, options);
    };
  });
  await page.clock.pauseAt(Date.now() + 1000);
  await open(page, cluster, { view: "losses", ...cluster.window });
  await expect(page.getByText("Asking…")).toBeVisible();

  await page.clock.runFor(10_000);
  expect(await page.evaluate("others")).toBe(0);

  await page.evaluate("alive = false");
  await page.clock.runFor(1000);
  expect(await page.evaluate("others")).toBeGreaterThan(0);
  await page.clock.resume();
  await expect(heading(page)).toContainText("lost packets");
});

/** The elements that reach past the screen's edge, or are too narrow to read. */
const unreadable = (page: Page) =>
  page.evaluate(() =>
    [...document.querySelectorAll("main *:not(option, datalist, svg *, .chart *, thead, thead *)")]
      .filter((each) => each.checkVisibility())
      .filter((each) => {
        const { right, width } = each.getBoundingClientRect();
        return right > innerWidth + 1 || (each.matches("td") && width < innerWidth / 2);
      })
      .map((each) => each.outerHTML.slice(0, 80)),
  );

for (const width of [360, 600]) {
  test(`C6909: a table and an answer can be read at ${width} px`, async ({ page, cluster }) => {
    await page.setViewportSize({ width, height: 800 });
    const table = { device: "agg-3-0", relation: "acl", at: secondsIn(cluster, 50) };
    await open(page, cluster, { view: "browse", ...table });
    await page.locator("td button").first().click();
    await expect(page.locator(".vertex").first()).toBeVisible();
    await page.screenshot({ path: `target/screenshots/browse-${width}.png`, fullPage: true });
    expect(await unreadable(page)).toEqual([]);

    for (const [src, dst] of [
      ["1", "20"],
      ["2", "14"],
      ["3", "9"],
    ] as const) {
      await open(page, cluster, { src, dst, ...cluster.window });
      await expect(region(page, "Timeline")).toBeVisible();
      await expect(page.getByText("Asking…")).toHaveCount(0);
      await page.screenshot({ path: `target/screenshots/${src}-${width}.png`, fullPage: true });
      expect(await unreadable(page)).toEqual([]);
    }
  });
}
