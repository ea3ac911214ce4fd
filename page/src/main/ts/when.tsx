// The box for a window. What is typed goes to the recorder, which reads it as it does the command's.

import type { Parameters } from "./cluster";

export const iso = (millis: number) => new Date(millis).toISOString();

/** Easier to read, and still the very same moment. */
const brief = (time: string) =>
  time.replace(/^(\S{10})T(\S{8})(?:\.0+|(\.\d*[1-9])0*)?Z$/, "$1 $2$3");

export function When({ when, since, until, otherwise }: Parameters) {
  const ends = until || since?.includes(":");
  const window = since && ends ? `${brief(since)} to ${brief(until ?? "now")}` : since;
  return (
    <label class="wide">
      When (UTC)
      <input
        name="when"
        list="whens"
        defaultValue={when ?? window ?? otherwise}
        placeholder="15m, 03:10, or 03:00 to 03:20"
        autocomplete="off"
      />
      <datalist id="whens">
        <option value="15m">the last 15 minutes</option>
        <option value="1h">the last hour</option>
        <option value="6h">the last 6 hours</option>
        <option value="1d">the last day</option>
        <option value={iso(Date.now() - 30 * 60_000).slice(11, 16)}>around that time</option>
      </datalist>
    </label>
  );
}
