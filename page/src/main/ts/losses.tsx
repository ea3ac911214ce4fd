// The pairs that lost packets: all of them, or those that one change hit.

import { type Parameters, useReply } from "./cluster";
import { Limits, Shown } from "./notices";
import { Go, go, submitting } from "./place";
import type { LossList } from "./replies";
import { Row, Table } from "./table";
import { When } from "./when";
import { count, counted, list, outcomes, time } from "./words";

function headline(losses: LossList): string {
  const idle = losses.pairs.filter(({ lost }) => lost === 0).length;
  const part = losses.truncated || losses.missing.length > 0 ? "at least " : "";
  const more = idle > 0 ? ` and ${part}${count(idle)} more would have` : "";
  // Idle pairs come last, so a list that reaches them has all the others.
  const cut = { ...losses, truncated: losses.truncated && idle === 0 };
  const losing = counted(cut, "The worst", losses.pairs.length - idle, "rack pair");
  return `${losing} lost packets${more}`;
}

export function Losses({ place: { since, until, when, change } }: { place: Parameters }) {
  const asked = { since, until, when, change, limit: "200" };
  const loaded = useReply(change ? "impact" : "losses", asked);
  return (
    <>
      <form aria-label="Losses" onSubmit={submitting((typed) => go({ view: "losses", ...typed }))}>
        <When since={since} until={until} when={when} />
        <label>
          Because of
          <input name="change" defaultValue={change} placeholder="any, or FILE:LINE" />
        </label>
        <button type="submit">List losses</button>
      </form>
      <Shown loaded={loaded}>{(losses) => <Pairs losses={losses} change={change} />}</Shown>
    </>
  );
}

function Pairs({ losses, change }: { losses: LossList; change?: string }) {
  const { pairs, idle_included, window } = losses;
  return (
    <>
      <Limits of={losses} what="this list" />
      <section>
        <h1>
          {headline(losses)}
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
  );
}
