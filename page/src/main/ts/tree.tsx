// A vertex that opens to its causes and its earlier versions. Only what is open is drawn, since a
// proof is a graph, and written out as a tree it can be far larger.

import { useState } from "preact/hooks";
import { useReply } from "./cluster";
import { Limits, Shown } from "./notices";
import { Go, Live } from "./place";
import type { Vertex } from "./replies";
import { fields, origin, plural, removes, time } from "./words";

const CAUSES_DRAWN = 20;

export interface Graph {
  vertices: Map<string, Vertex>;
  /** Starts open. */
  open?: Set<string>;
  /** A word that sets a vertex apart. */
  tag?: (
    id: string,
    isRoot: boolean,
  ) => "cause" | "trigger" | "first difference" | "differs" | undefined;
}

export const byId = (vertices: Vertex[]) => new Map(vertices.map((each) => [each.id, each]));

export function Tree({ id, graph, above = [] }: { id: string; graph: Graph; above?: string[] }) {
  const vertex = graph.vertices.get(id);
  const [open, setOpen] = useState(!!graph.open?.has(id) && !above.includes(id));
  const [versions, setVersions] = useState(false);
  if (!vertex) return <p class="vertex absent">▲ {id} is missing</p>;
  const tag = graph.tag?.(id, above.length === 0);
  return (
    <details
      class={`vertex ${tag === "first difference" ? "differs" : (tag ?? "")}`}
      open={open}
      onToggle={(event) => setOpen(event.currentTarget.open)}
    >
      <summary>
        {tag && <span class="tag">{tag}</span>}
        <Tuple vertex={vertex} />
      </summary>
      {open && (
        <div class="inside">
          <p class="quiet">
            {[vertex.id, time(vertex.time), origin(vertex)].filter(Boolean).join(" · ")}
            <Live>
              {" · "}
              <button
                type="button"
                class="plain"
                aria-expanded={versions}
                onClick={() => setVersions(!versions)}
              >
                earlier versions
              </button>{" "}
              ·{" "}
              <Go
                to={{
                  view: "browse",
                  device: vertex.device,
                  relation: vertex.relation,
                  at: vertex.time,
                }}
              >
                its table
              </Go>
            </Live>
          </p>
          {versions && <Versions of={vertex} />}
          <Causes ids={vertex.causes} graph={graph} above={[...above, id]} />
        </div>
      )}
    </details>
  );
}

/** Thousands would take long to draw, and bury the rest. Those that start open are always drawn. */
function Causes({ ids, graph, above }: { ids: string[]; graph: Graph; above: string[] }) {
  const [all, setAll] = useState(false);
  const drawn = all ? ids : ids.filter((id, i) => i < CAUSES_DRAWN || graph.open?.has(id));
  return (
    <>
      {drawn.map((id) => (
        <Tree key={id} id={id} graph={graph} above={above} />
      ))}
      {(all || drawn.length < ids.length) && (
        <button type="button" class="plain" aria-expanded={all} onClick={() => setAll(!all)}>
          {all ? "show fewer" : `show all ${plural(ids.length, "cause")}`}
        </button>
      )}
    </>
  );
}

function Tuple({ vertex }: { vertex: Vertex }) {
  return (
    <code>
      <span class="quiet">{vertex.device}</span> {removes(vertex) && <b>removed </b>}
      <b>{vertex.relation}</b> {fields(vertex.key)} {fields(vertex.value)}
    </code>
  );
}

function Versions({ of: vertex }: { of: Vertex }) {
  const { device, relation, time: until } = vertex;
  const since = "1970-01-01T00:00:00Z";
  const loaded = useReply("tuples", {
    device,
    relation,
    key: JSON.stringify(vertex.key),
    since,
    until,
  });
  return (
    <div class="versions">
      <Shown loaded={loaded}>
        {(listing) => {
          const own = listing.records.findIndex((each) => each.id === vertex.id);
          const earlier = listing.records.slice(0, own < 0 ? undefined : own).reverse();
          return (
            <>
              <Limits of={listing} what="this list" />
              {earlier.length === 0 && <p class="quiet">No earlier version is recorded.</p>}
              {earlier.map((each) => (
                <Unread key={each.id} vertex={each} />
              ))}
              {listing.truncated && <p class="quiet">There are older ones still.</p>}
            </>
          );
        }}
      </Shown>
    </div>
  );
}

/** A listed record, whose causes are fetched when it is opened. */
function Unread({ vertex }: { vertex: Vertex }) {
  const [open, setOpen] = useState(false);
  return (
    <details class="vertex" onToggle={(event) => setOpen(event.currentTarget.open)}>
      <summary>
        <span class="quiet">{time(vertex.time)}</span> <Tuple vertex={vertex} />
      </summary>
      {open && <Explained id={vertex.id} />}
    </details>
  );
}

export function Explained({ id }: { id: string }) {
  return (
    <div class="inside">
      <Shown loaded={useReply("explain", { id })}>
        {(explanation) => (
          <>
            <Limits of={explanation} what="this tree" />
            <Tree id={id} graph={{ vertices: byId(explanation.vertices), open: new Set([id]) }} />
          </>
        )}
      </Shown>
    </div>
  );
}
