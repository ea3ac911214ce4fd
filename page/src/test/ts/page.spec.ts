import { join } from "node:path";
import { expect, type Page } from "@playwright/test";
import { type Cluster, test } from "./cluster";
import { at, MARKUP, WIDE_PROOF } from "./recorded";

const BY_HAND = { since: at(1), until: at(50) };

const link = (cluster: Cluster, as?: string): string =>
  JSON.parse(cluster.run(["ui", "--json", "--node", "recorder-0"], { as })).url;

let session: string | undefined;

/** Opens a place. Tests share a session, since each link costs a start of the command. */
async function open(page: Page, cluster: Cluster, place: Record<string, string>) {
  if (session) {
    await page.addInitScript((token) => localStorage.setItem("fabricwise.session", token), session);
  } else {
    await page.goto(link(cluster));
    await expect(page.getByLabel("Source")).toBeVisible();
    session = await page.evaluate(() => localStorage.getItem("fabricwise.session") ?? undefined);
  }
  await page.goto(`${cluster.nodes[0]?.url}/?${new URLSearchParams(place)}`);
}

const region = (page: Page, name: string) => page.getByRole("region", { name });
const heading = (page: Page) => page.getByRole("heading", { level: 1 });

/** Leaves a light and a dark picture in target/screenshots. */
async function photograph(page: Page, name: string) {
  await expect(page.getByText("Asking…")).toHaveCount(0);
  for (const colorScheme of ["dark", "light"] as const) {
    await page.emulateMedia({ colorScheme });
    await page.screenshot({
      path: `target/screenshots/${name}-${colorScheme}.png`,
      fullPage: true,
    });
  }
}

test("two rack numbers lead to the guilty line, from the keyboard", async ({ page, cluster }) => {
  await open(page, cluster, {});
  await expect(page.getByLabel("Source")).toBeFocused();
  await page.keyboard.type("1");
  await expect(page.locator("#src-choices option[value='12']")).toHaveText(
    "10.0.12.0/24 on tor-12",
  );
  await photograph(page, "ask");
  for (const typed of ["20", `${cluster.window.since} to ${cluster.window.until}`]) {
    await page.keyboard.press("Tab");
    await page.keyboard.type(typed);
  }
  await page.keyboard.press("Enter");

  await expect(heading(page)).toHaveText("Cause: acl.conf:41 was added");
  await expect(page.locator(".guilty")).toContainText("action=deny");
  await expect(page.locator(".number")).toHaveText(["38", "39", "40", "41", "42", "43", "44"]);
  await expect(page.locator("figcaption")).toContainText(/by \w+.*, revision r\d+/);
  await expect(region(page, "Path").locator("svg")).toContainText("✕ denied by an ACL");
  await expect(region(page, "Path").locator("svg")).toContainText("ECMP, 1 of 2");
  await expect(region(page, "Timeline")).toContainText(/[1-9][\d,]+ delivered +[1-9][\d,]+ lost/);
  await expect(region(page, "Proof").locator(".cause")).toBeVisible();
  await expect(page.getByRole("alert")).toHaveCount(0);
  await photograph(page, "config");

  const equal = region(page, "Proof").locator(".step", { hasText: "the same in both" }).first();
  await expect(equal.locator(".vertex").first()).toBeHidden();
  await equal.locator("summary").first().press("Enter");
  await equal.locator(".vertex summary").first().press("Enter");
  await expect(equal.locator(".vertex .vertex").first()).toBeVisible();
});

for (const [name, src, dst, sentence, detail] of [
  [
    "controller",
    "2",
    "14",
    "Cause: version 1.1 of routing, in its rule rack_routes",
    /Before.*After.*spine-1-1/,
  ],
  ["joint", "8", "22", "Causes, acting together (undo any one)", /te.conf:8.*link_down of/],
  ["never", "4", "16", "Never worked, since recording began. Cause: mitigation.conf:5", /discard/],
  ["unexplained", "5", "11", "Unexplained: packets from rack 5 to rack 11", /no drop reported/],
  ["no-fault", "3", "9", "No fault: nothing stops packets from rack 3 to rack 9", /Window/],
] as const) {
  test(`the verdict ${name} leads the page`, async ({ page, cluster }) => {
    await open(page, cluster, { src, dst, ...cluster.window });
    await expect(heading(page)).toContainText(sentence);
    await expect(region(page, "Verdict")).toContainText(detail);
    await photograph(page, name);
  });
}

test("the verdict is unknown once the switches have stopped recording", async ({
  page,
  cluster,
}) => {
  await open(page, cluster, { src: "100", dst: "101", since: at(100), until: at(200) });
  await expect(page.getByRole("alert").first()).toContainText(/INCOMPLETE.*edge-100/);
  await expect(heading(page)).not.toContainText(/^Cause|No fault/);
  await page.goto(page.url().replace("src=100&dst=101", "src=101&dst=100"));
  await expect(heading(page)).toContainText("Unknown: too much is missing");
  await photograph(page, "unknown");
});

test("an incomplete answer names its devices, however far one scrolls", async ({
  page,
  cluster,
}) => {
  await open(page, cluster, { src: "100", dst: "103", ...BY_HAND });
  const warning = page.getByRole("alert").first();
  await expect(warning).toContainText(/INCOMPLETE.*app-late/);
  await expect(page).toHaveTitle(/^INCOMPLETE/);
  await expect(heading(page)).not.toContainText(/^Cause/);
  await photograph(page, "incomplete");
  await page.setViewportSize({ width: 1280, height: 400 });
  await region(page, "Proof").locator(".step").last().scrollIntoViewIfNeeded();
  await expect(heading(page)).not.toBeInViewport();
  await expect(warning).toBeInViewport();
});

test("markup in a config line stays text, as does its earlier version", async ({
  page,
  cluster,
}) => {
  await open(page, cluster, { src: "100", dst: "101", ...BY_HAND });
  await expect(heading(page)).toContainText("<i>edge</i>.conf:2 was added");
  await expect(page.locator(".line code")).toHaveText(["<script>neighbour</script>", MARKUP]);
  await page.locator(".vertex.cause").getByRole("button", { name: "earlier versions" }).click();
  await expect(page.locator(".versions")).toContainText("permit everything");
  await expect(page.locator("main").locator("img, script, i, u")).toHaveCount(0);
  await photograph(page, "markup");
});

test("a proof of 2,000 vertices can be opened", async ({ page, cluster }) => {
  await open(page, cluster, { src: "100", dst: "102", ...BY_HAND });
  await expect(region(page, "Proof")).toContainText(/2,0\d\d records/);
  await expect(page.locator(".vertex.cause")).toBeVisible();
  const millis = await page.evaluate(() => Math.round(performance.now()));
  console.log(`    a proof of ${WIDE_PROOF} vertices was on the page after ${millis} ms`);
  const facts = region(page, "Proof").locator("summary", { hasText: "inventory fact" });
  await expect(facts).toHaveCount(20);
  await page.getByRole("button", { name: "show all 2,001 causes" }).click();
  await expect(facts).toHaveCount(WIDE_PROOF);
});

test("unmodelled entries and sampled traffic are put in words", async ({ page, cluster }) => {
  await page.route("**/v1/why?*", async (route) => {
    const json = await (await route.fetch()).json();
    json.complete = false;
    json.missing = [{ device: "edge-101", reason: "unmodelled" }];
    json.paths.failing.outcome = "unmodelled";
    json.context.sampled = [
      { device: "edge-100", samples: 12, dropped: 3, estimate: 12_000, last: at(20) },
    ];
    await route.fulfill({ json });
  });
  await open(page, cluster, { src: "100", dst: "101", ...BY_HAND });
  await expect(page.getByRole("alert").first()).toContainText(/edge-101: .* cannot be modelled/);
  await expect(region(page, "Path")).toContainText("taken by an entry that cannot be modelled");
  await expect(region(page, "Verdict")).toContainText("12 samples of roughly 12,000 packets");
  await photograph(page, "unmodelled");
});

test("dragging on the timeline asks about that window", async ({ page, cluster }) => {
  await open(page, cluster, { src: "1", dst: "20", ...cluster.window });
  await expect(page.locator(".number")).toHaveCount(7);
  const plot = page.locator(".u-over");
  await plot.hover({ position: { x: 10, y: 30 } });
  await page.mouse.down();
  await plot.hover({ position: { x: 80, y: 30 } });
  await page.mouse.up();
  await expect(heading(page)).toContainText("No fault");
  await page.goBack();
  await expect(heading(page)).toContainText("acl.conf:41");
});

test("a mistake in the question is explained", async ({ page, cluster }) => {
  await open(page, cluster, { src: "1", dst: "777", ...cluster.window });
  await expect(page.getByRole("alert")).toContainText("the inventory lists no rack '777'");
});

test("a table is shown as it stood, with the reason for an entry", async ({ page, cluster }) => {
  const during = new Date(Date.parse(cluster.window.since) + 50_000).toISOString();
  await open(page, cluster, { view: "browse", device: "agg-3-0", relation: "acl", at: during });
  await page.getByRole("row", { name: "acl.conf:41" }).getByRole("button").first().click();
  await expect(page.locator(".vertex .vertex").first()).toContainText("app-acl");
  await photograph(page, "browse");
  await page.getByLabel("At (UTC)").fill(cluster.window.until);
  await page.getByRole("button", { name: "Show" }).click();
  await expect(heading(page)).toContainText(cluster.window.until.slice(11, 19));
  await expect(region(page, "Entries")).not.toContainText("acl.conf:41");
});

test("the page and the command list a window's changes", async ({ page, cluster }) => {
  await open(page, cluster, { view: "changes", ...cluster.window });
  await expect(page.locator("td:nth-child(2)")).toHaveText([
    "acl.conf:41 removed",
    /link_down of .*tor-8/,
    "deploy of routing 1.1",
    "acl.conf:41 added",
    "te.conf:8 added",
  ]);
  await photograph(page, "changes");
  const { since, until } = cluster.window;
  expect(cluster.run(["changes", "--since", since, "--until", until])).toMatch(/^5 changes/);
});

test("losses lead to why, and a change to the pairs that it hit", async ({ page, cluster }) => {
  await open(page, cluster, { view: "losses", ...cluster.window });
  await expect(page.getByRole("row", { name: "rack 8 to rack 22" })).toContainText("dead next hop");
  await photograph(page, "losses");
  await page.getByRole("link", { name: "rack 1 to rack 20" }).click();
  await page.getByRole("link", { name: "all changes in it" }).click();
  await page.getByRole("row", { name: "acl.conf:41 added" }).getByRole("link").click();
  await expect(heading(page)).toContainText("because of config/");
  await expect(page.getByRole("link", { name: "rack 1 to rack 20" })).toBeVisible();
  await expect(page.getByRole("link", { name: "rack 4 to rack 16" })).toHaveCount(0);

  const span = ["--since", cluster.window.since, "--until", cluster.window.until];
  expect(cluster.run(["losses", ...span])).toMatch(/rack 5 to rack 11: .* no drop reported/);
  const { pairs } = JSON.parse(cluster.run(["impact", "te.conf:8", "--json", ...span]));
  expect(pairs).toMatchObject([{ racks: { src: 8, dst: 22 } }]);
});

test("a shared link holds no credential, and opens after signing in", async ({
  page,
  cluster,
  browser,
}) => {
  await open(page, cluster, { src: "1", dst: "20", until: cluster.window.until, since: "1h" });
  await expect(page).not.toHaveURL(/since=1h/);
  const shared = new URL(page.url());
  expect([...shared.searchParams.keys(), shared.hash]).toEqual([
    "src",
    "dst",
    "since",
    "until",
    "",
  ]);

  const colleague = await browser.newContext();
  const tab = await colleague.newPage();
  await tab.goto(shared.href);
  await expect(heading(tab)).toHaveText("Sign in");
  await photograph(tab, "sign-in");
  cluster.run([
    "credential",
    "issue",
    "bo",
    "--role",
    "reader",
    "--out",
    join(cluster.folder, "bo"),
  ]);
  const theirs = link(cluster, "bo");
  await (await colleague.newPage()).goto(theirs);
  await expect(heading(tab)).toHaveText("Cause: acl.conf:41 was added");

  const stranger = await browser.newPage();
  await stranger.goto(theirs);
  await expect(stranger.getByRole("alert")).toHaveText("This link has been used or has expired.");
  await stranger.close();

  await tab.getByRole("link", { name: "Health" }).click();
  cluster.run(["credential", "revoke", "bo"]);
  await expect(heading(tab)).toHaveText("Sign in");
  await colleague.close();
});

// Last, since it leaves the cluster two nodes short.
test("an open page goes on when its node dies", async ({ page, cluster }) => {
  await open(page, cluster, { src: "1", dst: "20", ...cluster.window });
  await expect(heading(page)).toContainText("acl.conf:41");

  process.kill(cluster.nodes[0]?.pid as number, "SIGKILL");

  await page.getByRole("link", { name: "Health" }).click();
  await expect(page.getByRole("row", { name: "recorder-0" })).toContainText("down");
  await expect(region(page, "Gaps")).toContainText("edge-gappy");
  await expect(region(page, "Lagging devices")).toContainText("edge-100");
  await photograph(page, "health");
  await page.goBack();
  await expect(heading(page)).toHaveText("Cause: acl.conf:41 was added");

  process.kill(cluster.nodes[1]?.pid as number, "SIGKILL");

  await page.getByRole("link", { name: "Health" }).click();
  await expect(page.getByText("too few nodes answer to list every device")).toBeVisible();
});
