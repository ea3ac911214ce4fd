// The pairs that lost packets: all of them, or those that one change hit.

import { type Parameters, useReply } from "./cluster";
import { Limits, Shown } from "./notices";
import { Go, go, submitting } from "./place";
import { Row, Table } from "./table";
import { When, windowOf } from "./when";
import { count, list, outcomes, plural, time } from "./words";

function headline(pairs: { lost: number }[]): string {
  const idle = pairs.filter(({ lost }) => lost === 0).length;
  const more = idle > 0 ? ` and ${count(idle)} more would have` : "";
  return `${plural(pairs.length - idle, "rack pair")} lost packets${more}`;
}

export function Losses({ place: { since, until, change } }: { place: Parameters }) {
  const loaded = useReply(change ? "impact" : "losses", { since, until, change, limit: "200" });
  return (
    <>
      <form
        aria-label="Losses"
        onSubmit={submitting(({ when, change }) =>
          go({ view: "losses", change, ...windowOf(when) }),
        )}
      >
        <When since={since ?? ""} until={until} />
        <label>
          Because of
          <input name="change" defaultValue={change} placeholder="any, or FILE:LINE" />
        </label>
        <button type="submit">List losses</button>
      </form>
      <Shown loaded={loaded}>
        {({ pairs, truncated, idle_included, window, missing }) => (
          <>
            <Limits of={{ missing }} what="this list" />
            <section>
              <h1>
                {truncated && "The worst "}
                {headline(pairs)}
                {change && ` because of ${change}`}
              </h1>
              <p class="quiet">
                {time(window.since)} to {time(window.until)}, worst first.
                {!idle_included && " A pair that sent nothing is not listed."}
              </p>
              {pairs.length > 0 && (
                <Table heads={["Pair", "Lost", "Sent", "How and where"]}>
                  {pairs.map(({ racks: { src, dst }, sent, lost, drops }) => (
                    <Row
                      key={`${src} ${dst}`}
                      cells={[
                        <Go key="why" to={{ src: `${src}`, dst: `${dst}`, ...window }}>
                          rack {src} to rack {dst}
                        </Go>,
                        count(lost),
                        count(sent),
                        drops
                          .map(
                            ({ symptom, at }) =>
                              outcomes[symptom] + (at.length > 0 ? ` at ${list(at)}` : ""),
                          )
                          .join("; "),
                      ]}
                    />
                  ))}
                </Table>
              )}
            </section>
          </>
        )}
      </Shown>
    </>
  );
}
