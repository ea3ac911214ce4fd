// A real three-node cluster for the tests, driven through the command as an operator would.

import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test as base, expect } from "@playwright/test";
import { recordedByHand } from "./recorded";

const COMMAND = join(import.meta.dirname, "../../../../fabricwise");

export interface Cluster {
  folder: string;
  nodes: { name: string; pid: number; url: string }[];
  /** The span that the scenario's questions are about. */
  window: { since: string; until: string };
  run(args: string[], options?: { input?: string; as?: string }): string;
  /** Runs a command that need not succeed. */
  attempt(args: string[]): { status: number | null; stdout: string };
}

export const test = base.extend<{ watched: undefined }, { cluster: Cluster }>({
  cluster: [
    // biome-ignore lint/correctness/noEmptyPattern: Playwright reads a fixture's needs from it.
    async ({}, use) => {
      const folder = mkdtempSync(join(tmpdir(), "fabricwise-page-"));
      const run: Cluster["run"] = (args, { input, as = "cluster" } = {}) =>
        execFileSync(COMMAND, [...args, "--cluster", join(folder, as)], {
          input,
          encoding: "utf8",
        });
      const attempt: Cluster["attempt"] = (args) =>
        spawnSync(COMMAND, [...args, "--cluster", join(folder, "cluster")], { encoding: "utf8" });
      try {
        const { nodes } = JSON.parse(run(["cluster", "up", "--json"]));
        run(["record", "-"], { input: recordedByHand() });
        const answers = join(folder, "answers.jsonl");
        run(["sim", "run", join(import.meta.dirname, "incidents.yaml"), "--answers", answers]);
        const { window } = JSON.parse(readFileSync(answers, "utf8").split("\n")[0] ?? "").answer;
        await use({ folder, nodes, window, run, attempt });
      } finally {
        run(["cluster", "down"]);
        rmSync(folder, { recursive: true });
      }
    },
    { scope: "worker", timeout: 600_000 },
  ],
  // Every test also checks that the page throws nothing, and asks for nothing outside the cluster.
  watched: [
    async ({ context, cluster }, use) => {
      const faults: string[] = [];
      context.on("weberror", (thrown) => faults.push(thrown.error().message));
      context.on("console", (message) => {
        if (/Content.Security.Policy|Trusted/.test(message.text())) faults.push(message.text());
      });
      context.on("request", (request) => {
        const ours = cluster.nodes.some((node) => request.url().startsWith(`${node.url}/`));
        if (!ours && !/^(file|data):/.test(request.url())) faults.push(request.url());
      });
      await use(undefined);
      expect(faults).toEqual([]);
    },
    { auto: true },
  ],
});
