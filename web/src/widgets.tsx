import type { ComponentChildren } from "preact";
import { explainError } from "./explanations.js";

export function Panel(props: { title: string; detail?: ComponentChildren; children: ComponentChildren }) {
  return (
    <section aria-label={props.title}>
      <header>
        <h2>{props.title}</h2>
        <span class="muted">{props.detail}</span>
      </header>
      {props.children}
    </section>
  );
}

export function Statistics({ values }: { values: Record<string, ComponentChildren> }) {
  return (
    <dl>
      {Object.entries(values).map(([label, value]) => (
        <div key={label}>
          <dt>{label}</dt>
          <dd>{value ?? "–"}</dd>
        </div>
      ))}
    </dl>
  );
}

interface TableProps<Row> {
  label: string;
  rows: Row[];
  /** Identifies a row that has controls, so that a pressed or focused control never passes to another row. */
  getKey?(row: Row): string;
  /** Maps each heading to the function that renders its cells. */
  columns: Record<string, (row: Row) => ComponentChildren>;
}

export function Table<Row>({ label, rows, getKey, columns }: TableProps<Row>) {
  return (
    <table aria-label={label}>
      <thead>
        <tr>
          {Object.keys(columns).map((heading) => (
            <th key={heading}>{heading}</th>
          ))}
        </tr>
      </thead>
      <tbody>
        {rows.map((row, index) => (
          <tr key={getKey?.(row) ?? index}>
            {Object.entries(columns).map(([heading, renderCell]) => (
              <td key={heading}>{renderCell(row) ?? "–"}</td>
            ))}
          </tr>
        ))}
      </tbody>
    </table>
  );
}

export function ErrorMessage({ error }: { error?: Error }) {
  return error ? (
    <p class="negative" role="alert">
      {explainError(error)}
    </p>
  ) : null;
}
