// The failing and working trees, lined up switch by switch.

import type { Answer, Vertex } from "./replies";
import { byId, type Graph, Tree } from "./tree";
import { plural } from "./words";

const deviceOf = (id: string) => id.slice(0, id.indexOf("/"));

/** The roots and their ancestors, each with the vertex through which it is nearest to a root. */
function ancestry(roots: string[], vertices: Map<string, Vertex>) {
  const found = new Map<string, string | undefined>(roots.map((id) => [id, undefined]));
  for (const id of found.keys()) {
    for (const cause of vertices.get(id)?.causes ?? []) if (!found.has(cause)) found.set(cause, id);
  }
  return found;
}

export function Proof({ answer }: { answer: Answer }) {
  const vertices = byId(answer.vertices);
  const failing = ancestry(answer.failing, vertices);
  const working = ancestry(answer.working, vertices);
  const causes = answer.causes.map((cause) => cause.vertex);
  const compared = answer.working.length > 0;
  const toCauses = new Set([...answer.chain, ...causes]);
  for (const id of toCauses) toCauses.add(failing.get(id) ?? id);
  const trees = (ids: string[], others: string[], open?: Set<string>) => {
    const tag: Graph["tag"] = (id, isRoot) => {
      if (causes.includes(id)) return "cause";
      if (id === answer.trigger?.vertex) return "trigger";
      if (id === answer.differential?.failing || id === answer.differential?.working)
        return "first difference";
      return isRoot && others.length > 0 && !others.includes(id) ? "differs" : undefined;
    };
    return ids.map((id) => <Tree key={id} id={id} graph={{ vertices, open, tag }} />);
  };
  const on = (device: string, roots: string[]) =>
    [...new Set(roots)].filter((id) => deviceOf(id) === device);
  const row = (device: string) => {
    const left = on(device, answer.failing);
    const right = on(device, answer.working);
    const both = left.length > 0 && right.length > 0;
    const same = left.length === right.length && left.every((id) => right.includes(id));
    const parts = device === answer.paths?.part_at;
    const note = parts
      ? "◆ the two part here"
      : same
        ? "the same in both"
        : both
          ? "differs"
          : left.length > 0
            ? "failing only"
            : "working only";
    const open = parts || (left.length > 0 && !!answer.loss?.at.includes(device));
    const side = (name: string, ids: string[], others: string[], opened?: Set<string>) => (
      <div>
        <h3>{name}</h3>
        {ids.length > 0 ? trees(ids, others, opened) : <p class="quiet">No entry here.</p>}
      </div>
    );
    return (
      <details key={device} class={parts ? "step parts" : "step"} open={open}>
        <summary>
          <b class="mono">{device}</b> <span class="quiet">{note}</span>
        </summary>
        <div class="pair">
          {side("Failing", left, right, toCauses)}
          {compared && side("Working", right, left)}
        </div>
      </details>
    );
  };
  const apart = causes.filter((id) => !failing.has(id) && !working.has(id));
  const devices = new Set(answer.vertices.map((vertex) => vertex.device));
  return (
    <section aria-label="Proof">
      <header>
        <h2>Proof</h2>
        <span class="quiet">
          {!answer.complete && <b>INCOMPLETE: </b>}
          {plural(vertices.size, "record")} on {plural(devices.size, "device")}
        </span>
      </header>
      {[...new Set([...answer.failing, ...answer.working].map(deviceOf))].map(row)}
      {apart.length > 0 && (
        <details class="step" open>
          <summary>Causes that are in neither tree</summary>
          {trees(apart, [])}
        </details>
      )}
    </section>
  );
}
