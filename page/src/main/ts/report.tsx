// A post-mortem: the page's view of one answer, and the other pairs that its causes hit.

import { render } from "preact";
import { useReply } from "./cluster";
import { Pairs } from "./losses";
import { Shown } from "./notices";
import type { Answer, Cause } from "./replies";
import { saved } from "./saved";
import { Diagnosed, titleOf } from "./why";
import { headline } from "./words";
import "./page.css";

function Hit({ cause }: { cause: Cause }) {
  return (
    <Shown loaded={useReply("impact", { change: cause.vertex })}>
      {(losses) => <Pairs losses={losses} change={`this: ${headline(cause)}`} />}
    </Shown>
  );
}

const why = saved.find(({ route }) => route === "why");
const answer = why?.reply as Answer;
document.title = titleOf(answer);
render(
  <main>
    <Diagnosed question={{}} answer={answer} link="">
      {answer.causes.map((cause) => (
        <Hit key={cause.vertex} cause={cause} />
      ))}
    </Diagnosed>
  </main>,
  document.body,
);
