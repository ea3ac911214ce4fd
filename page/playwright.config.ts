import { execSync } from "node:child_process";
import { defineConfig } from "@playwright/test";

export default defineConfig({
  testDir: "src/test/ts",
  outputDir: "target/browser",
  reporter: "list",
  workers: 1,
  timeout: 90_000,
  expect: { timeout: 30_000 },
  use: {
    // The cluster's authority is made for the run, so no browser knows it.
    ignoreHTTPSErrors: true,
    // In UTC a time that is read in the browser's zone would pass.
    timezoneId: "Asia/Kathmandu",
    viewport: { width: 1280, height: 900 },
    launchOptions: {
      executablePath: process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim(),
    },
  },
});
