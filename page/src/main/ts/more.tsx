// The ways from a part of a list to the rest.

import { useState } from "preact/hooks";
import { Go, here, Live } from "./place";
import { count } from "./words";

/** The most that a recorder lists in one reply. */
const MOST_LISTED = 100_000;
const MOST_ADDED = 1000;

/** For a reply that is cut at its limit. `otherwise` says how else to reach the rest. */
export function Cut(props: { what: string; listed: number; otherwise: string }) {
  const limit = `${Math.min(10 * props.listed, MOST_LISTED)}`;
  return (
    <p>
      <b>
        This {props.what} is cut after {count(props.listed)}.
      </b>{" "}
      <Live>
        {props.listed < MOST_LISTED && (
          <>
            <Go to={{ ...here(), limit }}>List more</Go>.{" "}
          </>
        )}
        {props.otherwise}
      </Live>
    </p>
  );
}

/** The first of some rows, and a button that shows more of them. */
export function useFirst<T>(all: T[], atFirst: number) {
  const [most, setMost] = useState(atFirst);
  const left = all.length - most;
  const added = Math.min(left, MOST_ADDED);
  const more = left > 0 && (
    <p>
      <button type="button" onClick={() => setMost(most + added)}>
        Show {count(added)} more{added < left && ` of ${count(left)}`}
      </button>
    </p>
  );
  return [all.slice(0, most), more] as const;
}
