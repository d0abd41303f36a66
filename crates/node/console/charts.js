// The live charts, drawn from the differences between scrapes of the metrics.

import { $, compact, count, duration, html, show, size, svg } from "./page.js";

const LONGEST_WINDOW_S = 120;
const SHORTEST_WINDOW_S = 30;
/** Blocks come in lumps, so a rate is taken over this many scrapes. */
const SMOOTHING = 3;
/** No line is drawn across a longer time without a scrape, or across a restart. */
const LONGEST_GAP_S = 5;
const MARGIN = { left: 46, top: 8, bottom: 18 };

const STAGES = [
  { name: "lane", tone: "lane" },
  { name: "proposal", tone: "proposed" },
  { name: "commit", tone: "committed" },
  { name: "execution", tone: "executed" },
  { name: "certificate", tone: "certified" },
];

const scrapes = [];
const points = [];

/** Takes a scrape and redraws. */
export function chart(metrics) {
  const time = performance.now() / 1000;
  const restarted =
    metrics.get("ordering_wakeups_total") < scrapes.at(-1)?.metrics.get("ordering_wakeups_total");
  if (restarted || time - scrapes.at(-1)?.time > LONGEST_GAP_S) scrapes.length = 0;
  scrapes.push({ time, metrics });
  if (scrapes.length > SMOOTHING + 1) scrapes.shift();
  if (scrapes.length < 2) return;

  points.push({ ...measure(scrapes[0], scrapes.at(-1)), followsGap: scrapes.length === 2 });
  while (points[0].time < time - LONGEST_WINDOW_S) points.shift();
  const last = points.at(-1);
  const total = last.stages.reduce((sum, stage) => sum + stage);
  const limit = metrics.get("max_lag_work_bytes");

  draw($("#throughput"), {
    headline: [count(last.throughput), html("small", {}, "per second")],
    series: [
      { name: `${compact(last.blocks)} blocks/s`, tone: "certified", of: (it) => it.throughput },
    ],
    format: compact,
    floor: 10,
    note: last.refusals > 0 ? `${compact(last.refusals)} refusals/s` : undefined,
  });
  draw($("#latency"), {
    headline: last.stages[0] ? duration(total) : ["–", html("small", {}, "nothing submitted here")],
    series: STAGES.map((stage, at) => ({
      ...stage,
      of: (it) => it.stages.slice(0, at + 1).reduce((sum, part) => sum + part),
    })),
    stacked: true,
    format: duration,
    floor: 0.01,
  });
  draw($("#lag"), {
    headline: [
      size(Math.max(last.lag, last.uncertified)),
      html("small", {}, `of ${size(limit)} allowed`),
    ],
    series: [
      { name: "for execution here", tone: "committed", of: (it) => it.lag },
      { name: "for a certificate", tone: "executed", of: (it) => it.uncertified },
    ],
    format: size,
    floor: limit / 10,
    limit,
    alarm: metrics.get("backlogged") === 1,
  });
}

function measure(earlier, { time, metrics }) {
  const growth = (name) => metrics.get(name) - (earlier.metrics.get(name) ?? 0);
  const rate = (name) => growth(name) / (time - earlier.time);
  const mean = ({ name }) =>
    growth(`stage_seconds_sum{stage="${name}"}`) / growth(`stage_seconds_count{stage="${name}"}`) ||
    0;
  const refusals = [...metrics.keys()].filter((name) => name.startsWith("refusals_total"));
  return {
    time,
    throughput: rate("executed_transactions_total"),
    blocks: rate("committed_height"),
    refusals: refusals.map(rate).reduce((sum, part) => sum + part, 0),
    stages: STAGES.map(mean),
    lag: metrics.get("lag_work_bytes"),
    uncertified: metrics.get("uncertified_work_bytes"),
  };
}

function draw(card, { headline, series, stacked, format, floor, limit, alarm, note }) {
  const [output, canvas, legend] = ["output", "svg", ".legend"].map((it) => card.querySelector(it));
  output.dataset.level = alarm ? "bad" : "good";
  show(output, headline);
  show(
    legend,
    series.map(({ name, tone }) => html("span", { "data-tone": tone }, name)),
    note ? html("span", { "data-level": "bad" }, note) : [],
  );

  const { width, height } = canvas.getBoundingClientRect();
  const now = points.at(-1).time;
  const span = Math.max(now - points[0].time, SHORTEST_WINDOW_S);
  const top = roundUp(Math.max(floor, ...series.flatMap(({ of }) => points.map(of))));
  const x = (time) => width - ((now - time) / span) * (width - MARGIN.left);
  const y = (value) => MARGIN.top + (1 - value / top) * (height - MARGIN.top - MARGIN.bottom);
  const trace = (stretch, of) => stretch.map((point) => `${x(point.time)},${y(of(point))}`);
  const rule = (kind, value) =>
    svg("line", { class: kind, x1: MARGIN.left, x2: width, y1: y(value), y2: y(value) });
  const label = (text, x, y, anchor) => svg("text", { x, y, "text-anchor": anchor }, text);

  const grid = [0, top / 2, top].flatMap((value) => [
    rule("grid", value),
    label(value ? format(value) : "0", MARGIN.left - 7, y(value) + 3.5, "end"),
  ]);
  const shapes = series.map(({ of, tone }, at) => {
    const under = stacked && at > 0 ? series[at - 1].of : () => 0;
    const shape = (stretch) => {
      const [edge, below] = [trace(stretch, of), trace(stretch, under).reverse()];
      return [
        svg("polygon", { class: "area", points: [...edge, ...below].join(" ") }),
        svg("polyline", { class: "edge", points: edge.join(" ") }),
      ];
    };
    return svg("g", { "data-tone": tone }, stretches().map(shape));
  });
  canvas.replaceChildren(
    ...grid,
    ...shapes,
    ...(limit <= top ? [rule("limit", limit)] : []),
    label(`${count(span)} s ago`, MARGIN.left, height - 3, "start"),
    label("now", width, height - 3, "end"),
  );
}

function stretches() {
  const all = [];
  for (const point of points) {
    if (point.followsGap || all.length === 0) all.push([]);
    all.at(-1).push(point);
  }
  return all;
}

/** A round number a little above, whose half is round too. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1.2, 1.6, 2, 3, 4, 6, 8, 10, 12].find((step) => step * power >= value * 1.1);
}
