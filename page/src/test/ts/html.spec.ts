// `why --html`, opened from a file. These run before page.spec.ts, whose last test kills nodes.

import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { expect, type Page } from "@playwright/test";
import { type Cluster, test } from "./cluster";
import { MARKUP } from "./recorded";
import { BY_HAND, region } from "./visits";

async function openReport(page: Page, cluster: Cluster, why: string[]) {
  const file = join(cluster.folder, "report.html");
  cluster.attempt(["why", ...why, "--html", file]);
  const asked: string[] = [];
  page.on("request", (request) => asked.push(new URL(request.url()).protocol));
  await page.goto(pathToFileURL(file).href);
  await expect(region(page, "Verdict")).toBeVisible();
  expect(asked.filter((protocol) => protocol !== "data:")).toEqual(["file:"]);
}

const during = ({ since, until }: Cluster["window"]) => ["--since", since, "--until", until];

test("a report has the cause, the repair, the paths, the chart and the pairs hit", async ({
  page,
  cluster,
}) => {
  await openReport(page, cluster, ["1", "20", ...during(cluster.window)]);

  await expect(region(page, "Verdict")).toContainText("Cause: acl.conf:41 was added");
  await expect(page.locator(".number")).toHaveText(["38", "39", "40", "41", "42", "43", "44"]);
  await expect(region(page, "Verdict")).toContainText(/acl.conf:41 removed .* it ended the loss/);
  await expect(region(page, "Path").locator("svg")).toContainText("✕ denied by an ACL");
  await expect(region(page, "Timeline")).toContainText(/[1-9][\d,]+ delivered +[1-9][\d,]+ lost/);
  await expect(page.getByRole("cell", { name: "rack 1 to rack 20" })).toBeVisible();
  await expect(region(page, "Proof").locator(".cause")).toBeVisible();
  await expect(page.getByRole("alert")).toHaveCount(0);
  await expect(page.getByRole("link")).toHaveCount(0);
  await page.screenshot({ path: "target/screenshots/report.png", fullPage: true });
});

test("markup in a report stays text", async ({ page, cluster }) => {
  await openReport(page, cluster, ["100", "101", ...during(BY_HAND)]);

  await expect(page.locator(".line code")).toHaveText(["<script>neighbour</script>", MARKUP]);
  await expect(page.locator("body").locator("img, script, i, u")).toHaveCount(0);
});

test("a report of a healthy pair has its ways", async ({ page, cluster }) => {
  await openReport(page, cluster, ["3", "9", ...during(cluster.window)]);

  await expect(region(page, "Ways")).toContainText("tor-9");
  await expect(page.getByRole("alert")).toHaveCount(0);
});

test("a report from saved evidence says what it lacks", async ({ page, cluster }) => {
  const evidence = join(cluster.folder, "evidence.json");
  cluster.run(["why", "1", "20", ...during(cluster.window), "--save", evidence]);
  await openReport(page, cluster, ["--from", evidence]);

  await expect(region(page, "Verdict")).toContainText("Cause: acl.conf:41 was added");
  await expect(region(page, "Timeline")).toContainText("made from saved evidence");
});
