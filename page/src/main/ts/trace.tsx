// The ways between two racks at one moment, healthy or not.

import { useEffect } from "preact/hooks";
import { type Parameters, useReply } from "./cluster";
import { Limits, Shown } from "./notices";
import { address, Form, Go } from "./place";
import type { TracedWay } from "./replies";
import { Row, Table } from "./table";
import { list, outcomes, share, time } from "./words";

const FIELDS = [
  ["src", "Source", "rack or address"],
  ["dst", "Destination", "rack or address"],
  ["at", "At (UTC)", "now"],
  ["port", "Port", "any"],
  ["protocol", "Protocol", "any"],
] as const;

export function Trace({ place }: { place: Parameters }) {
  return (
    <>
      <Form name="Trace" view="trace">
        {FIELDS.map(([name, label, example]) => (
          <label key={name} class={example === "any" ? "narrow" : undefined}>
            {label}
            <input name={name} placeholder={example} defaultValue={place[name]} />
          </label>
        ))}
        <button type="submit">Trace</button>
      </Form>
      {place.src && place.dst && <Ways question={place} pinsAddress />}
    </>
  );
}

export function Ways({ question, pinsAddress }: { question: Parameters; pinsAddress?: boolean }) {
  const { src, dst, at, port, protocol, src_host, dst_host } = question;
  const loaded = useReply("trace", { src, dst, at, port, protocol, src_host, dst_host });
  // An age, or no time, would give whoever opens the address another moment.
  const link = pinsAddress && loaded.reply && address({ ...question, at: loaded.reply.at });
  useEffect(() => {
    if (link) history.replaceState(null, "", link);
  }, [link]);
  return (
    <section aria-label="Ways">
      <Shown loaded={loaded}>
        {(trace) => (
          <>
            <Limits of={trace} what="these ways" />
            <Direction
              name="There"
              ways={trace.forward}
              why={{ src, dst, port, protocol, src_host, dst_host, until: trace.at }}
            />
            <Direction
              name="Back"
              ways={trace.reply}
              why={{
                src: dst,
                dst: src,
                protocol,
                src_host: dst_host,
                dst_host: src_host,
                until: trace.at,
              }}
            />
            <p class="quiet">By the recorded tables at {time(trace.at)}.</p>
            {trace.unseen.map(({ devices, part }) => (
              <p key={part} class="quiet">
                Not seen on {list(devices)}: {part}
              </p>
            ))}
          </>
        )}
      </Shown>
    </section>
  );
}

function Direction({ name, ways, why }: { name: string; ways: TracedWay[]; why: Parameters }) {
  return (
    <>
      <h2>{name}</h2>
      <Table heads={["Share", "Outcome", "Way", "Packets"]}>
        {ways.map((way, i) => (
          <Row
            key={i}
            cells={[
              share(way.share),
              way.outcome === "delivered" ? (
                outcomes.delivered
              ) : (
                <Go key="why" to={why}>
                  {outcomes[way.outcome]}
                </Go>
              ),
              way.hops.map((hop) => list(hop, 3)).join(" › "),
              way.headers.join("; ") || "any",
            ]}
          />
        ))}
      </Table>
    </>
  );
}
