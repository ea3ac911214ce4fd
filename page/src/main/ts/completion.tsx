import { useState } from "preact/hooks";
import { holds } from "./words";

export interface Choice {
  value: string;
  note?: string;
}

const OFFERED = 30;

/** A text field that offers the first few choices that hold what has been typed. */
export function Completing(props: {
  label: string;
  name: string;
  given?: string;
  example: string;
  choices: Choice[];
  onFocus?: () => void;
}) {
  const [typed, setTyped] = useState(props.given ?? "");
  const offered = props.choices
    .filter(({ value, note }) => holds(`${value} ${note ?? ""}`, typed))
    .slice(0, OFFERED);
  return (
    <label>
      {props.label}
      <input
        name={props.name}
        list={`${props.name}-choices`}
        value={typed}
        placeholder={props.example}
        required
        spellcheck={false}
        onFocus={props.onFocus}
        onInput={(event) => setTyped(event.currentTarget.value)}
      />
      <datalist id={`${props.name}-choices`}>
        {offered.map(({ value, note }) => (
          <option key={value + note} value={value}>
            {note}
          </option>
        ))}
      </datalist>
    </label>
  );
}
