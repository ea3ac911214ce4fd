import { useRef } from "preact/hooks";
import { useReply } from "./cluster";
import { useFirst } from "./more";
import { Shown } from "./notices";
import type { NodeStatus, Status } from "./replies";
import { Row, Table } from "./table";
import { count, overloads, plural, span, time } from "./words";

const EVERY_MILLIS = 3000;
const LISTED = 20;
const STATES: Record<string, string> = { up: "✓ up", down: "✕ down" };

export function Health() {
  const loaded = useReply("status", {}, EVERY_MILLIS);
  const stale = loaded.error !== undefined;
  return <Shown loaded={loaded}>{(status) => <Report status={status} stale={stale} />}</Shown>;
}

const knowsAll = ({ complete, devices }: Status) =>
  complete && !devices.some((each) => each.unknown);

/** Records a second since the status before; null at first. */
function useRate(status: Status): number | null {
  const last = useRef<{ at: number; records: number; rate: number | null }>();
  const at = Date.parse(status.time);
  const records = status.devices.reduce((all, device) => all + device.records, 0);
  // A part of the devices has only a part of the records.
  if (!knowsAll(status)) {
    last.current = undefined;
    return null;
  }
  const before = last.current;
  if (before?.at === at) return before.rate;
  const rate = before ? Math.max(0, ((records - before.records) * 1000) / (at - before.at)) : null;
  last.current = { at, records, rate };
  return rate;
}

function warnings({ damaged_blocks: damaged, load }: NodeStatus): string {
  const gaveWay = Object.entries(load?.overloads ?? {})
    .map(([what, amount]) => `${count(amount)} ${overloads[what] ?? what}`)
    .join(", ");
  const damage = damaged > 0 ? `${plural(damaged, "damaged block")}: see its log. ` : "";
  const overload =
    gaveWay &&
    `Overload in the last 5 minutes: ${gaveWay}. Changes are now delayed by ${load?.delay_ms} ms.`;
  return damage + overload;
}

function State({ node }: { node: NodeStatus }) {
  const warned = warnings(node);
  const words = `▲ ${node.state.replace("_", " ")}`;
  return warned ? (
    <>
      <b>{words}.</b> {warned}
    </>
  ) : (
    <b class={node.state}>{STATES[node.state] ?? words}</b>
  );
}

function Report({ status, stale }: { status: Status; stale: boolean }) {
  const rate = useRate(status);
  const known = knowsAll(status);
  const up = status.nodes.filter((node) => node.state === "up").length;
  const lagging = status.devices.filter((device) => device.lagging && !device.unknown);
  lagging.sort((one, other) =>
    (one.complete_through ?? "").localeCompare(other.complete_through ?? ""),
  );
  const gaps = status.devices.flatMap(({ device, gaps }) =>
    gaps.map((gap) => ({ device, ...gap })),
  );
  gaps.sort((one, other) => other.from.localeCompare(one.from));
  const [firstLagging, moreLagging] = useFirst(lagging, LISTED);
  const [firstGaps, moreGaps] = useFirst(gaps, LISTED);
  if (stale) {
    return (
      <section class="verdict doubtful">
        <h1>The cluster's health is unknown</h1>
        <p class="quiet">It was last heard at {time(status.time)}.</p>
      </section>
    );
  }
  const well =
    known &&
    up === status.nodes.length &&
    !status.nodes.some(warnings) &&
    lagging.length === 0 &&
    gaps.every((gap) => gap.to);
  const none = <p class="quiet">{known ? "None." : "Unknown."}</p>;
  const others = !known && <p class="quiet">Any others are unknown.</p>;
  const behind = known
    ? `${count(lagging.length)} of ${plural(status.devices.length, "device")}`
    : "an unknown number of devices";
  const measured = rate === null ? "measuring…" : `${count(rate)} state records a second`;
  return (
    <>
      {!known && (
        <p class="notice incomplete" role="alert">
          <strong>▲ INCOMPLETE: too few nodes answer to list every device.</strong>
        </p>
      )}
      <section class={`verdict ${well ? "no_fault" : "doubtful"}`}>
        <h1>
          {up} of {plural(status.nodes.length, "node")} up, {behind} lagging
        </h1>
        <dl>
          <dt>Recording</dt>
          <dd>{known ? measured : "unknown"}</dd>
          <dt>Copies</dt>
          <dd>
            {up === status.nodes.length
              ? `${status.copies} of each record`
              : `as few as ${Math.max(0, status.copies - (status.nodes.length - up))} of a record's ${status.copies} are on nodes that are up`}
            {status.copies < 3 && ", so the cluster cannot record while a node is down"}
          </dd>
          <dt>As of</dt>
          <dd>{time(status.time)}</dd>
        </dl>
      </section>
      <div class="pair">
        <section aria-label="Nodes">
          <h2>Nodes</h2>
          <Table heads={["Node", "State"]}>
            {status.nodes.map((node) => (
              <Row key={node.name} cells={[node.name, <State key="state" node={node} />]} />
            ))}
          </Table>
        </section>
        <section aria-label="Retention">
          <h2>Retention</h2>
          <Table heads={["Tier", "Expired"]}>
            {(["changes", "counts", "packets"] as const).map((tier) => {
              const before = status.retention[tier];
              const expired = before ? `before ${time(before)}` : "nothing";
              return <Row key={tier} cells={[tier, known ? expired : "unknown"]} />;
            })}
          </Table>
        </section>
        <section aria-label="Lagging devices">
          <h2>Lagging devices</h2>
          {lagging.length === 0 ? (
            none
          ) : (
            <Table heads={["Device", "Complete through", "Behind"]}>
              {firstLagging.map(({ device, complete_through: through }) => (
                <Row
                  key={device}
                  cells={[
                    device,
                    through ? time(through) : "never said",
                    through && span(through, status.time),
                  ]}
                />
              ))}
            </Table>
          )}
          {moreLagging}
          {lagging.length > 0 && others}
        </section>
        <section aria-label="Gaps">
          <h2>Gaps</h2>
          {gaps.length === 0 ? (
            none
          ) : (
            <Table heads={["Device", "In", "From", "For"]}>
              {firstGaps.map(({ device, stream = "state", from, to }) => (
                <Row
                  key={device + stream + from}
                  cells={[device, stream, time(from), to ? span(from, to) : "still open"]}
                />
              ))}
            </Table>
          )}
          {moreGaps}
          {gaps.length > 0 && others}
        </section>
      </div>
    </>
  );
}
