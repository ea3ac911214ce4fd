// The main view: the question, and its answer from the verdict down to the proof.

import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { type Parameters, useReply } from "./cluster";
import { Completing } from "./completion";
import { Limits, Shown } from "./notices";
import { Path } from "./path";
import { address, Form } from "./place";
import { Proof } from "./proof";
import type { Answer, Window } from "./replies";
import { Timeline } from "./timeline";
import { Ways } from "./trace";
import { Verdict } from "./verdict";
import { ends, When } from "./when";

export function Why({ place }: { place: Parameters }) {
  const { src, dst, since, until, when, port, protocol, src_host, dst_host } = place;
  const question = { src, dst, since, until, when, port, protocol, src_host, dst_host };
  const loaded = useReply("why", src && dst ? question : null);
  return (
    <>
      <Ask question={question} answered={loaded.reply?.window} />
      {src && dst ? (
        <Shown loaded={loaded}>
          {(answer) => <Answered question={question} answer={answer} />}
        </Shown>
      ) : (
        <section class="welcome">
          <h1>Why did packets stop?</h1>
          <p>
            Name two racks, by number, by switch or by an address in them. For the time, write{" "}
            <code>1h</code> for the last hour, <code>03:10</code> for around then, or{" "}
            <code>03:00 to 03:20</code>.
          </p>
        </section>
      )}
    </>
  );
}

function Ask({ question, answered }: { question: Parameters; answered?: Window }) {
  const [wanted, setWanted] = useState(false);
  const inventory = { device: "inventory", relation: "rack", limit: "100000" };
  const racks = (useReply("tuples", wanted ? inventory : null).reply?.records ?? []).map(
    ({ key, value }) => ({ value: `${key.rack}`, note: `${key.prefix} on ${value.switch}` }),
  );
  useEffect(() => {
    if (!question.src) document.querySelector("input")?.focus();
  }, [question.src]);
  const rack = { choices: racks, example: "rack or address", onFocus: () => setWanted(true) };
  return (
    <Form name="Ask">
      <Completing label="Source" name="src" given={question.src} {...rack} />
      <Completing label="Destination" name="dst" given={question.dst} {...rack} />
      <When asked={question} answered={answered} otherwise="15m" />
      <label class="narrow">
        Port
        <input name="port" inputMode="numeric" placeholder="any" defaultValue={question.port} />
      </label>
      <label class="narrow">
        Protocol
        <input name="protocol" placeholder="any" defaultValue={question.protocol} />
      </label>
      {["src_host", "dst_host"]
        .filter((name) => question[name])
        .map((name) => (
          <label key={name}>
            {name}
            <input name={name} defaultValue={question[name]} />
          </label>
        ))}
      <button type="submit">Ask why</button>
    </Form>
  );
}

/** With the answer's own window in it, a question gives everyone this same answer. */
const pinned = (question: Parameters, answer: Answer) => ({
  ...question,
  ...ends(answer.window),
  when: undefined,
});

export const titleOf = (answer: Answer) =>
  `${answer.complete ? "" : "INCOMPLETE: "}rack ${answer.racks.src} to ${answer.racks.dst} · Fabricwise`;

function Answered({ question, answer }: { question: Parameters; answer: Answer }) {
  const link = address(pinned(question, answer));
  useEffect(() => {
    history.replaceState(null, "", link);
    document.title = titleOf(answer);
  }, [link, answer]);
  return <Diagnosed question={question} answer={answer} link={link} />;
}

/** An answer from its verdict down to its proof, with `children` just before the proof. */
export function Diagnosed(props: {
  question: Parameters;
  answer: Answer;
  link: string;
  children?: ComponentChildren;
}) {
  const { question, answer, link } = props;
  return (
    <>
      <Limits of={answer} what="this answer" />
      <Verdict answer={answer} link={link} />
      <div class="pair">
        {answer.paths && <Path answer={answer} paths={answer.paths} />}
        {answer.verdict === "no_fault" && (
          <Ways question={{ ...question, at: answer.window.until }} />
        )}
        <Timeline answer={answer} question={pinned(question, answer)} />
      </div>
      {props.children}
      {answer.vertices.length > 0 && <Proof answer={answer} />}
    </>
  );
}
