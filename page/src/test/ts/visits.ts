// How the tests open a place, and find its parts.

import { expect, type Page } from "@playwright/test";
import type { Cluster } from "./cluster";
import { at } from "./recorded";

export const BY_HAND = { since: at(1), until: at(50) };

export const link = (cluster: Cluster, as?: string): string =>
  JSON.parse(cluster.run(["ui", "--json", "--node", "recorder-0"], { as })).url;

let session: string | undefined;

/** Opens a place. Tests share a session, since each link costs a start of the command. */
export async function open(page: Page, cluster: Cluster, place: Record<string, string>) {
  if (session) {
    await page.addInitScript((token) => localStorage.setItem("fabricwise.session", token), session);
  } else {
    await page.goto(link(cluster));
    await expect(page.getByLabel("Source")).toBeVisible();
    session = await page.evaluate(() => localStorage.getItem("fabricwise.session") ?? undefined);
  }
  await page.goto(`${cluster.nodes[0]?.url}/?${new URLSearchParams(place)}`);
}

export const region = (page: Page, name: string) => page.getByRole("region", { name });
export const heading = (page: Page) => page.getByRole("heading", { level: 1 });
