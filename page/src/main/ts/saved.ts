// The replies that `why --html` wrote into a report. A report asks no cluster.

import { parseKeepingDigits } from "./digits";
import type { Replies } from "./replies";

type Parameters = Record<string, string | undefined>;

/** `about` tells it from the report's other replies of that route. */
interface Saved {
  route: keyof Replies;
  about: Parameters;
  reply?: unknown;
  error?: string;
}

const written = document.querySelector<HTMLMetaElement>("meta[name=saved]")?.content;

export const isReport = written !== undefined;

export const saved: Saved[] = parseKeepingDigits(written ?? "[]");

export function savedReply<Route extends keyof Replies>(route: Route, asked: Parameters) {
  const found = saved.find(
    (each) =>
      each.route === route &&
      Object.entries(each.about).every(([name, value]) => asked[name] === value),
  );
  return {
    reply: found?.reply as Replies[Route] | undefined,
    error: found ? found.error : "this report was made from saved evidence, with no cluster.",
  };
}
