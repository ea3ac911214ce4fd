// The rows under a verdict: the loss, its repair, and what the answer rests on or did not see.

import type { ComponentChildren } from "preact";
import type { Parameters } from "./cluster";
import { Go, here, Live } from "./place";
import type { Answer, Loss, Vertex, Window } from "./replies";
import { ends, iso } from "./when";
import { change, count, entry, lasted, list, lost, outcomes, plural, share, time } from "./words";

function repair({ context: { repair }, vertices }: Answer): string | undefined {
  if (!repair) return undefined;
  const made = vertices.find(({ id }) => id === repair.vertex);
  const author = typeof made?.source === "object" && "author" in made.source && made.source.author;
  const what = made
    ? `${change(made)} at ${time(made.time)}${author ? ` by ${author}` : ""}`
    : repair.vertex;
  return `${what}; ${repair.applied ? "it ended the loss" : "it is still on its way to the switches"}`;
}

function difference({ differential, vertices }: Answer): ComponentChildren {
  const side = (name: string, id: string | null) => {
    const vertex = vertices.find((each) => each.id === id);
    return (
      <div>
        {name}: {id ? <code>{vertex ? entry(vertex) : id}</code> : "nothing in its place"}
      </div>
    );
  };
  return (
    (differential?.failing || differential?.working) && (
      <>
        {side("failing", differential.failing)}
        {side("working", differential.working)}
      </>
    )
  );
}

/** What writers went by, where they did not see the thing itself. */
const inferred = (vertices: Vertex[]) => [
  ...new Set(vertices.flatMap(({ value }) => (value.inferred ? [`${value.inferred}`] : []))),
];

/** Replies go to the sender's port, which is not known. */
const reversed = ({ src, dst, protocol, src_host, dst_host }: Parameters) => ({
  src: dst,
  dst: src,
  protocol,
  src_host: dst_host,
  dst_host: src_host,
});

/** An answer is about its window's last outage, so no later one may have begun. */
function endingWith({ ended }: Loss, all: Loss[], window: Window): Parameters {
  if (!ended) return ends(window);
  const followed = all.some(({ began }) => began && Date.parse(began) === Date.parse(ended));
  return { since: window.since, until: followed ? iso(Date.parse(ended) - 1) : ended };
}

export function Facts({ answer }: { answer: Answer }) {
  const { loss, context, racks, window } = answer;
  const oneWay = context.way_back !== null;
  const back = [...(context.way_back ? [context.way_back] : []), ...context.way_back_earlier];
  const fact = (name: string, text: ComponentChildren) =>
    text && (
      <>
        <dt>{name}</dt>
        <dd>{text}</dd>
      </>
    );
  return (
    <dl>
      {loss &&
        fact(
          "Loss",
          `rack ${racks.src} to rack ${racks.dst}: ${lost(loss, context.traffic?.probes)} (${loss.evidence})`,
        )}
      {loss && loss.headers.length > 0 && fact("Only", list(loss.headers))}
      {loss && fact("When", lasted(loss, answer.complete, oneWay))}
      {fact("Repair", repair(answer))}
      {back.map((each) =>
        fact(
          "Way back",
          <>
            <b>{each.ended ? "Was broken:" : "BROKEN:"}</b> {lost(each)}, from{" "}
            {each.began ? time(each.began) : "a time that this window does not show"}
            {each.ended ? ` until ${time(each.ended)}` : ", and still at the end of the window"}.{" "}
            <Live>
              <Go to={{ ...reversed(here()), ...endingWith(each, back, window) }}>Ask why</Go>
            </Live>
          </>,
        ),
      )}
      {context.unexplained &&
        fact("Also lost", `${lost(context.unexplained)}, ${lasted(context.unexplained)}`)}
      {fact("First differs", difference(answer))}
      {answer.restores !== null &&
        fact("Undoing", `restores ${share(answer.restores)} of the packets (confirmed by replay)`)}
      {context.untried.map((each) =>
        fact(
          "Assumes",
          `that version ${each.version} of ${each.app} (deployed ${time(each.time)}) keeps to its rules. If the loss outlasts the undoing, ask again.`,
        ),
      )}
      {inferred(answer.vertices).map((text) => fact("Inferred", text))}
      {context.other_vrfs.map((each) =>
        fact(
          "Not traced",
          `VRF ${each.vrf}, which has entries for these addresses on ${list(each.devices)}`,
        ),
      )}
      {context.unseen.map((each) => fact("Not seen", `on ${list(each.devices)}: ${each.part}`))}
      {[...new Set(context.unseen.map((each) => each.advice))].map((each) =>
        fact("To check", each),
      )}
      {context.assumed.map((each) =>
        fact("Assumed", `on ${list(each.devices)}: that ${each.that}`),
      )}
      {context.unmodelled.map((each) =>
        fact(
          "Unmodelled",
          <>
            {each.device}: <code>{each.text}</code> was {each.change} at {time(each.time)}
            {each.line && ` (${each.line})`}
          </>,
        ),
      )}
      {context.rewritten.map((each) =>
        fact(
          "Rewritten",
          <>
            {each.device} sends packets for {each.dst} to {each.to}, outside rack {racks.dst}, from{" "}
            {time(each.time)}
            {each.ended && ` until ${time(each.ended)}`}
            {each.line && ` (${each.line})`}
          </>,
        ),
      )}
      {context.traffic?.stopped_sending &&
        fact("Source", `stopped sending at ${time(context.traffic.stopped_sending)}`)}
      {context.sampled.map((at) =>
        fact(
          "Sampled",
          `${at.device}: ${plural(at.samples, "sample")} of roughly ${count(at.estimate)} packets; ${count(at.dropped)} of the samples dropped; the last at ${time(at.last)}`,
        ),
      )}
      {context.earlier.map((each) =>
        fact("Earlier", `${lost(each)}, ${lasted(each, true, oneWay)}`),
      )}
      {answer.earlier_omitted > 0 &&
        fact(
          "Not listed",
          `other outages: ${count(answer.earlier_omitted)}. Ask about a shorter window.`,
        )}
      {context.transients.map((each) =>
        fact("Transient", `${lost(each)}, ${lasted(each, true, oneWay)}`),
      )}
      {context.unused.map((each) =>
        fact(
          "Unused",
          each.symptom === "no_route"
            ? `${list(each.headers)} has never had a route, nor has the way back`
            : `${list(each.headers)} would be ${outcomes[each.symptom]}, but carries no traffic`,
        ),
      )}
      {fact("Asked about", context.only)}
      {fact(
        "Window",
        <>
          {time(window.since)} to {time(window.until)}
          <Live>
            {" · "}
            <Go to={{ view: "changes", ...ends(window) }}>all changes in it</Go>
          </Live>
        </>,
      )}
    </dl>
  );
}
