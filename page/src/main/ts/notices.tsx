// What stands before a reply: the wait, a failure, and what the reply cannot speak for.

import type { ComponentChildren } from "preact";
import type { Loaded } from "./cluster";
import type { Limited } from "./replies";
import { list, reasons, time } from "./words";

export function Shown<T>(props: { loaded: Loaded<T>; children: (reply: T) => ComponentChildren }) {
  const { reply, error } = props.loaded;
  return (
    <>
      {error && (
        <p class="notice failed" role="alert">
          <strong>No answer:</strong> {error}
        </p>
      )}
      {reply
        ? props.children(reply)
        : !error && (
            <p class="quiet" role="status">
              Asking…
            </p>
          )}
    </>
  );
}

export function Limits({ of, what }: { of: Limited; what: string }) {
  const { missing, lagging = [] } = of;
  const began = of.window?.recording_began;
  const behind = lagging.map((each) => each.device);
  const [through] = lagging.map((each) => each.complete_through ?? "").sort();
  return (
    <>
      {missing.length > 0 && (
        <div class="notice incomplete" role="alert">
          <strong>▲ INCOMPLETE: missing data could change {what}.</strong>
          {began && ` The window lies before recording began, at ${time(began)}.`}
          <ul>
            {[...new Set(missing.map((each) => each.reason))].map((reason) => (
              <li key={reason}>
                <b class="mono">
                  {list(
                    missing.filter((each) => each.reason === reason).map((each) => each.device),
                    40,
                  )}
                </b>
                : {reasons[reason]}
              </li>
            ))}
          </ul>
        </div>
      )}
      {behind.length > 0 && (
        <p class="notice">
          <strong>Lagging:</strong> {list(behind)}
          {through && ` (complete through ${time(through)})`}
        </p>
      )}
    </>
  );
}
