// A tuple's field may be a 64-bit number, which JSON.parse would round.

import type { Fields } from "./replies";

declare global {
  interface JSON {
    rawJSON(text: string): unknown;
  }
}

/** Such a field becomes a value that JSON.stringify writes with the digits that it came with. */
export function parseKeepingDigits(text: string) {
  const exact = new Map<unknown, Fields>();
  const restore = (part: unknown) => {
    if (typeof part !== "object" || !part) return;
    Object.values(part).forEach(restore);
    if (exact.has(part)) Object.assign(part, exact.get(part));
  };
  // A browser that does not give the source has no rawJSON either.
  return JSON.parse(text, function (name, value, { source }: { source?: string } = {}) {
    if (source && Number.isInteger(value) && !Number.isSafeInteger(value))
      exact.set(this, { ...exact.get(this), [name]: JSON.rawJSON(source) });
    if (name === "key" || name === "value") restore(value);
    return value;
  });
}
