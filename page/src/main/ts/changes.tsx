import { type Parameters, useReply } from "./cluster";
import { Limits, Shown } from "./notices";
import { Form, Go } from "./place";
import type { ChangeList, Line, Vertex } from "./replies";
import { Row, Table } from "./table";
import { When } from "./when";
import { counted, change as inWords, time } from "./words";

export function Changes({ place }: { place: Parameters }) {
  const { since, until, when, before, file, app, author, device } = place;
  const filter = { file, app, author, device };
  const asked = { since, until, when, ...filter };
  const loaded = useReply("changes", { ...asked, before, limit: "500" });
  return (
    <>
      <Form name="Changes" view="changes">
        <When asked={asked} answered={loaded.reply?.window} otherwise="15m" />
        {(["File", "App", "Author", "Device"] as const).map((label) => (
          <label key={label} class="filter">
            {label}
            <input
              name={label.toLowerCase()}
              defaultValue={place[label.toLowerCase()]}
              placeholder="any"
            />
          </label>
        ))}
        <button type="submit">List changes</button>
      </Form>
      <Shown loaded={loaded}>
        {(changes) => <Page changes={changes} asked={{ ...asked, before }} />}
      </Shown>
    </>
  );
}

function Page({ changes, asked }: { changes: ChangeList; asked: Parameters }) {
  const { records, window, next, all_devices } = changes;
  return (
    <>
      <Limits of={changes} what="this list" />
      <section>
        <h1>
          {counted(changes, asked.before ? "The next" : "The latest", records.length, "change")}
        </h1>
        <p class="quiet">
          {time(window.since)} to {time(window.until)}, newest first.{" "}
          {!all_devices &&
            "For lines that a switch or controller records itself, name the device. "}
          {next && <Go to={{ view: "changes", ...asked, before: next }}>Older ones</Go>}
        </p>
        {records.length > 0 && (
          <Table heads={["Time", "Change", "Text", "Author", "Revision", "Impact"]}>
            {records.toReversed().map((change) => (
              <Change key={change.id} change={change} />
            ))}
          </Table>
        )}
      </section>
    </>
  );
}

function Change({ change }: { change: Vertex }) {
  const { source } = change;
  const line: Line | undefined =
    typeof source === "object" && "file" in source ? source : undefined;
  const impact = <Go to={{ view: "losses", change: change.id }}>pairs</Go>;
  return (
    <Row
      cells={[
        time(change.time),
        inWords(change),
        <code key="text">{line?.text}</code>,
        line?.author,
        line?.revision,
        impact,
      ]}
    />
  );
}
