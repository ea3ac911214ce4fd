// The pairs that lost packets: all of them, or those that one change hit.

import { type Parameters, useReply } from "./cluster";
import { Cut } from "./more";
import { Limits, Shown } from "./notices";
import { Form, Go } from "./place";
import type { LossList, Window } from "./replies";
import { Row, Table } from "./table";
import { asLongAs, ends, When } from "./when";
import { count, counted, list, outcomes, plural, time } from "./words";

type Pair = LossList["pairs"][number];

/** A counter that several entries feed gives only bounds. */
const lostAtMost = ({ lost, drops }: Pair) =>
  drops.reduce((all, drop) => all + (drop.packets_at_most ?? drop.packets) - drop.packets, lost);

function headline(losses: LossList): string {
  const none = losses.pairs.filter((pair) => lostAtMost(pair) === 0);
  const part = losses.truncated || losses.missing.length > 0 ? "at least " : "";
  const losing = losses.pairs.length - none.length;
  if (losing === 0 && none.length > 0 && none.every(({ sent }) => sent === 0)) {
    return `No packets were counted, and the tables break ${part}${plural(none.length, "rack pair")}`;
  }
  const uncounted = none.filter((pair) => pair.uncounted).length;
  const idle = none.length - uncounted;
  const more = idle > 0 ? ` and ${part}${count(idle)} more would have` : "";
  const unknown = uncounted > 0 ? ` (${part}${count(uncounted)} more broken, with no counts)` : "";
  // Pairs with no counted loss come last, so a list that reaches them has all the others.
  const cut = { ...losses, truncated: losses.truncated && none.length === 0 };
  return `${counted(cut, "The worst", losing, "rack pair")} lost packets${more}${unknown}`;
}

function amount(pair: Pair): string {
  const most = lostAtMost(pair);
  if (pair.sent + most === 0) return "not counted";
  if (pair.uncounted) return `at least ${count(pair.lost)}`;
  return [...new Set([pair.lost, most])].map(count).join(" to ");
}

export function Losses({ place }: { place: Parameters }) {
  const { since, until, when, change, limit = "200" } = place;
  const asked = { since, until, when, change, limit };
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
        {losses.truncated && (
          <Cut what="list" listed={pairs.length} otherwise="Why answers for any pair." />
        )}
        {pairs.length > 0 && (
          <Table heads={["Pair", "Lost", "Sent", "How and where"]}>
            {pairs.map((pair) => (
              <Lost key={`${pair.racks.src} ${pair.racks.dst}`} pair={pair} window={window} />
            ))}
          </Table>
        )}
      </section>
    </>
  );
}

function Lost({ pair, window }: { pair: Pair; window: Window }) {
  const {
    racks: { src, dst },
    drops,
  } = pair;
  return (
    <Row
      cells={[
        <Go key="why" to={{ src: `${src}`, dst: `${dst}`, ...ends(window) }}>
          rack {src} to rack {dst}
        </Go>,
        amount(pair),
        pair.sent === 0 || pair.uncounted ? "not counted" : count(pair.sent),
        drops
          .map(({ symptom, at }) => outcomes[symptom] + (at.length > 0 ? ` at ${list(at)}` : ""))
          .join("; "),
      ]}
    />
  );
}
