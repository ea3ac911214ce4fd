// Two switches written out by hand, a day before the scenario, for what no scenario can say:
// markup in recorded text, a very large proof, a record that never arrives, and a gap.

export const MARKUP = `deny <img src=x onerror="document.title='ran'"></code><b>é</b> &amp;`;
export const WIDE_PROOF = 2000;
/** No double has these digits. */
export const COOKIE = "1311768467463790321";

const START = Date.now() - 86_400_000;
export const at = (seconds: number) => new Date(START + seconds * 1000).toISOString();

export function recordedByHand(): string {
  const lines: object[] = [];
  const last = new Map<string, number>();
  const add = (
    device: string,
    seconds: number,
    relation: string,
    key: object,
    value: object,
    origin: object,
  ) => {
    const seq = (last.get(device) ?? 0) + 1;
    last.set(device, seq);
    const op = "causes" in origin ? "derive" : "insert";
    lines.push({
      device,
      incarnation: 1,
      seq,
      time: at(seconds),
      op,
      relation,
      key,
      value,
      ...origin,
    });
    return `${device}/1/${seq}`;
  };
  const given = { source: "inventory" };
  const prefix = (rack: number) => `10.9.${rack - 100}.0/24`;
  const racks = [100, 101, 102, 103, 200, 201];
  add("inventory", 0, "repository", { device: "repo" }, {}, given);
  for (const rack of racks) {
    const edge = `edge-${rack}`;
    add("inventory", 0, "rack", { rack, prefix: prefix(rack) }, { switch: edge }, given);
    add(edge, 0, "attached", { prefix: prefix(rack) }, {}, given);
    for (const to of racks) {
      const via = to === rack ? "" : `edge-${to}`;
      if (via) add(edge, 0, "link", { peer: via }, {}, given);
      add(
        edge,
        0,
        "route",
        { table: "main", dst: prefix(to), name: "direct" },
        { action: via ? "next" : "local", via },
        given,
      );
    }
  }
  const line = (seconds: number, number: number, text: string) =>
    add(
      "repo",
      seconds,
      "line",
      { number },
      { text },
      {
        source: {
          file: "<i>edge</i>.conf",
          line: number,
          author: "<u>ana</u>",
          revision: `r${seconds}`,
          text,
        },
      },
    );
  const deny = (rack: number, causes: string[]) =>
    add(
      `edge-${rack}`,
      11,
      "acl",
      { name: "block", priority: 9, src: "0.0.0.0/0", dst: prefix(rack), port: 0 },
      { action: "deny" },
      { rule: "place", causes },
    );

  line(0, 1, "<script>neighbour</script>");
  line(0, 2, "permit everything");
  deny(101, [line(10, 2, MARKUP)]);
  const facts = Array.from({ length: WIDE_PROOF }, (_, n) =>
    add("inventory", 0, "fact", { n }, {}, given),
  );
  deny(102, [...facts, line(10, 20, "deny 102")]);
  deny(103, [line(10, 30, "deny 103"), "app-late/1/7"]);
  // Rack 201 denies rack 200 twice: until a revert, and then for good.
  for (const [seconds, number, reverted] of [
    [12, 1, false],
    [20, 1, true],
    [35, 2, false],
  ] as const) {
    const source = { file: "twice.conf", line: number };
    const edit = { source, ...(reverted && { op: "delete" }) };
    const causes = [add("repo", seconds, "twice", { number }, {}, edit)];
    const key = {
      name: `twice-${number}`,
      priority: 9,
      src: prefix(200),
      dst: prefix(201),
      port: 0,
    };
    const placed = { rule: "place", causes, ...(reverted && { op: "underive" }) };
    add("edge-201", seconds + 0.1, "acl", key, { action: "deny" }, placed);
  }
  for (let n = 1; n <= 700; n++)
    add("repo", 40, "bulk", { n }, {}, { source: { file: "bulk.conf", line: n } });
  add("edge-103", 20, "meter", { cookie: COOKIE }, { rate: "silver" }, given);
  add(
    "edge-103",
    30,
    "meter",
    { cookie: COOKIE },
    { rate: "gold", peers: [{ id: COOKIE }] },
    given,
  );
  add("edge-gappy", 0, "link", { peer: "edge-100" }, {}, given);
  const gap = { stream: "state", from: at(5), to: at(6), reason: "overload" };
  add("edge-gappy", 6, "gap", {}, gap, { op: "gap" });
  for (const stream of ["counts", "packets"]) {
    const shed = { stream, from: at(7), to: at(10), reason: "overload" };
    add("edge-shedding", 10, "gap", {}, shed, { op: "gap" });
  }
  for (const device of last.keys())
    lines.push({ device, incarnation: 1, time: at(60), op: "progress" });
  return lines.map((each) => JSON.stringify(each).replaceAll(`"${COOKIE}"`, COOKIE)).join("\n");
}
