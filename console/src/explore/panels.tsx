// Explore's charts, its table of a split, and its lists.

import { useEffect, useState } from "preact/hooks";
import { MAX_SERIES, Margin, Ranking, Shown, TimeChart } from "../charts";
import * as format from "../format";
import { useSettled } from "../hooks";
import { intervalText } from "../time";
import { Card, Empty, Grid, Problem, Quality, type GridColumn } from "../ui";
import { inWholeBuckets, type Amount, type Findings, type Group, type List } from "./ask";
import type { Controlling } from "./controls";
import { COMPARISONS, isSame, setLists, toggleValue, valuesOf } from "./view";

type Showing = Controlling & { findings: Findings; stale?: boolean };

/** How an amount differs from the earlier window's. */
function Change({ of: { value, before, isEstimate } }: { of: Amount }) {
  if (before === undefined) return null;
  const text = format.change(value, before);
  return (
    <span
      class={`change ${"+×".includes(text[0]) ? "up" : text[0] === "−" ? "down" : ""}`}
      title={`Before: ${format.number(before)}`}
    >
      {" "}
      {isEstimate && "≈"}
      {text}
    </span>
  );
}

const Figure = ({ of }: { of: Amount }) => (
  <>
    {format.number(of.value)}
    <Margin of={of.value} bounds={of.bounds} />
    <Change of={of} />
  </>
);

export function Charts({ findings, stale, view, change }: Showing) {
  const {
    question,
    window,
    times,
    total,
    charts,
    missing,
    estimate,
    staleTables,
    expiredBefore = -Infinity,
  } = findings;
  const { measures, split, compare } = question;
  const about = [
    `${format.interval(window)}, per ${format.duration(window.step)}. Drag to zoom.`,
    <Quality
      complete={!missing.length}
      exact={!estimate}
      stale={staleTables}
      hasExpired={expiredBefore > window.from}
    />,
  ];
  const remove = (name: string) => (
    <button
      class="quiet"
      aria-label={`Hide ${name}`}
      onClick={() => change({ measure: view.measures.map((it) => it.name).filter((it) => it !== name) })}
    >
      ×
    </button>
  );
  return (
    <div class="charts">
      {measures.map(({ name, adds }, i) => (
        <Card key={name} title={name} stale={stale} aside={[i === 0 && about, measures.length > 1 && remove(name)]}>
          <p class="figure">
            <span class="total">
              {format.number(total[i].value)}
              <Margin of={total[i].value} bounds={total[i].bounds} />
            </span>
            <Change of={total[i]} />
            {compare && total[i].before !== undefined && (
              <span class="muted">
                {" "}
                against {format.number(total[i].before)} {COMPARISONS[compare].replace("the", "in the")}
              </span>
            )}
          </p>
          <TimeChart
            times={times}
            series={charts[i]}
            step={adds && !split ? window.step : undefined}
            height={i === 0 ? 190 : 150}
            onSelect={(it) => change({ range: intervalText(inWholeBuckets(it)) })}
          />
        </Card>
      ))}
    </div>
  );
}

export function SplitTable({ findings: { question, groups }, stale, view, change }: Showing) {
  const { split, measures } = question;
  if (!split || !groups) return null;
  const name = (group: Group) => {
    const place = groups.indexOf(group);
    return (
      <span class="key" style={{ "--kind": place < MAX_SERIES ? `var(--series-${place})` : "transparent" }}>
        <Shown value={group.name} />
      </span>
    );
  };
  const actions = ({ name }: Group) => [
    <button class="quiet" onClick={() => change(toggleValue(view, split, "is", name))}>
      {valuesOf(view, split, "is").some((it) => isSame(it, name)) ? "Unpick" : "Pick"}
    </button>,
    <button class="quiet" onClick={() => change(toggleValue(view, split, "not", name))}>
      Exclude
    </button>,
  ];
  const amounts = measures.map(({ name }, i): GridColumn<Group> => [
    name,
    (it) => <Figure of={it.amounts[i]} />,
    "number",
  ]);
  return (
    <Card title={`By ${split}`} stale={stale} aside={`the top ${groups.length} by ${measures[0].name}`}>
      <Grid
        rows={groups}
        size={MAX_SERIES}
        empty="No events were found."
        columns={[[split, name], ...amounts, ["", actions, "number"]]}
      />
    </Card>
  );
}

export function TopList(props: Controlling & { list: List; stale?: boolean; onSearch: (text: string) => void }) {
  const { list, stale, view, change, onSearch } = props;
  const { column, groups, answer, error } = list;
  const [typed, setTyped] = useState("");
  const sought = useSettled(typed);
  useEffect(() => onSearch(sought), [sought]);
  useEffect(() => () => onSearch(""), []);
  const filterBySearch = (kind: "has" | "lacks") => (change(toggleValue(view, column, kind, typed)), setTyped(""));
  const tools = [
    <input
      type="search"
      placeholder="Search"
      aria-label={`Search ${column}`}
      value={typed}
      onInput={(event) => setTyped(event.currentTarget.value)}
    />,
    <button
      class="quiet"
      aria-label={`Hide ${column}`}
      onClick={() => change(setLists(view.lists.filter((it) => it !== column)))}
    >
      ×
    </button>,
  ];
  const rows = groups?.map(({ name, amounts: [amount] }) => ({
    name,
    amount: amount.value,
    bounds: amount.bounds,
    note: <Change of={amount} />,
    isPicked: valuesOf(view, column, "is").some((it) => isSame(it, name)),
  }));
  const nothing = typed ? "No value matches." : "No events in this range.";
  return (
    <Card title={column} stale={stale} aside={tools}>
      <Problem error={error} />
      {rows && (
        <Ranking
          rows={rows}
          onPick={(value) => change(toggleValue(view, column, "is", value))}
          onExclude={(value) => change(toggleValue(view, column, "not", value))}
        />
      )}
      {answer?.rows.length === 0 && (
        <Empty>
          {!answer.complete ? "No events could be read." : answer.exact ? nothing : "The sample has no events."}
        </Empty>
      )}
      {typed && (
        <footer class="pager">
          All that match:
          <button onClick={() => filterBySearch("has")}>Keep</button>
          <button onClick={() => filterBySearch("lacks")}>Exclude</button>
        </footer>
      )}
    </Card>
  );
}
