import { type ComponentChildren, createContext } from "preact";
import { useContext } from "preact/hooks";

/** On a narrow screen each cell has a line of its own, and its column's head beside it. */
const Heads = createContext<string[]>([]);

export function Table({ heads, children }: { heads: string[]; children: ComponentChildren }) {
  return (
    <table>
      <thead>
        <tr>
          {heads.map((head) => (
            <th key={head}>{head}</th>
          ))}
        </tr>
      </thead>
      <tbody>
        <Heads.Provider value={heads}>{children}</Heads.Provider>
      </tbody>
    </table>
  );
}

export function Row({ cells }: { cells: ComponentChildren[] }) {
  const heads = useContext(Heads);
  return (
    <tr>
      {cells.map((cell, column) => (
        <td key={column} data-head={heads[column]}>
          {cell}
        </td>
      ))}
    </tr>
  );
}
