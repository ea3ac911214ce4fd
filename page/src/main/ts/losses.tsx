// The pairs that lost packets: all of them, or those that one change hit.

import { type Parameters, useReply } from "./cluster";
import { Limits, Shown } from "./notices";
import { Form, Go } from "./place";
import type { LossList } from "./replies";
import { Row, Table } from "./table";
import { asLongAs, ends, When } from "./when";
import { count, counted, list, outcomes, time } from "./words";

type Pair = LossList["pairs"][number];

/** A counter that several entries feed gives only bounds. */
const lostAtMost = ({ lost, drops }: Pick<Pair, "lost" | "drops">) =>
  drops.reduce((all, drop) => all + (drop.packets_at_most ?? drop.packets) - drop.packets, lost);

function headline(losses: LossList): string {
  const idle = losses.pairs.filter((pair) => lostAtMost(pair) === 0).length;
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
  const listed = loaded.reply?.window;
  // The more devices, the shorter a window must be. Only a change's own life may be longer.
  const choices = listed && (!change || since || when) ? asLongAs(listed) : [];
  return (
    <>
      <Form name="Losses" view="losses">
        <When
          asked={asked}
          answered={listed}
          example="the latest, or 03:10:00 to 03:10:15"
          choices={choices}
        />
        <label>
          Because of
          <input name="change" defaultValue={change} placeholder="any, or FILE:LINE" />
        </label>
        <button type="submit">List losses</button>
      </Form>
      <Shown loaded={loaded}>{(losses) => <Pairs losses={losses} change={change} />}</Shown>
    </>
  );
}

export function Pairs({ losses, change }: { losses: LossList; change?: string }) {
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
                  <Go key="why" to={{ src: `${src}`, dst: `${dst}`, ...ends(window) }}>
                    rack {src} to rack {dst}
                  </Go>,
                  [...new Set([lost, lostAtMost({ lost, drops })])].map(count).join(" to "),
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
