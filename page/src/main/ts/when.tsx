// The box for a window. What is typed goes to the recorder, which reads it as it does the command's.

import type { Parameters } from "./cluster";
import type { Choice } from "./completion";
import type { Window } from "./replies";
import { span } from "./words";

/** A list leaves out the last seconds, whose counts are still on their way. */
const SETTLING_SECONDS = 3;

export const iso = (millis: number) => new Date(millis).toISOString();

/** Easier to read, and still the very same moment. */
const brief = (time: string) =>
  time.replace(/^(\S{10})T(\S{8})(?:\.0+|(\.\d*[1-9])0*)?Z$/, "$1 $2$3");

/** What a question takes of a reply's window. */
export const ends = ({ since, until }: Window) => ({ since, until });

const usual = (): Choice[] => [
  { value: "15m", note: "the last 15 minutes" },
  { value: "1h", note: "the last hour" },
  { value: "6h", note: "the last 6 hours" },
  { value: "1d", note: "the last day" },
  { value: iso(Date.now() - 30 * 60_000).slice(11, 16), note: "around that time" },
];

/** The latest window of this one's length, and the one before it. */
export function asLongAs({ since, until }: Window): Choice[] {
  const start = Date.parse(since);
  const seconds = Math.floor((Date.parse(until) - start) / 1000);
  if (seconds === 0) return [];
  const earlier = iso(start - seconds * 1000);
  const length = span(earlier, since);
  return [
    { value: `${seconds + SETTLING_SECONDS}s to ${SETTLING_SECONDS}s`, note: `the last ${length}` },
    { value: `${brief(earlier)} to ${brief(iso(start))}`, note: `the ${length} before` },
  ];
}

export function When(props: {
  asked: Parameters;
  answered?: Window;
  otherwise?: string;
  example?: string;
  choices?: Choice[];
}) {
  const { asked, answered, otherwise, choices = usual() } = props;
  const { when, until } = asked;
  // Only the recorder knows where a window begins that names just its end.
  const since = asked.since ?? (until ? answered?.since : otherwise);
  const hasEnds = until || since?.includes(":");
  const window = since && hasEnds ? `${brief(since)} to ${brief(until ?? "now")}` : since;
  return (
    <label class="wide">
      When (UTC)
      <input
        name="when"
        list="whens"
        defaultValue={when ?? window}
        placeholder={props.example ?? "15m, 03:10, or 03:00 to 03:20"}
      />
      <datalist id="whens">
        {choices.map(({ value, note }) => (
          <option key={note} value={value}>
            {note}
          </option>
        ))}
      </datalist>
    </label>
  );
}
