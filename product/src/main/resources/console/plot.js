import { formatSeconds } from "./format.js";

const MIN_SPAN_MILLIS = 30000;

function createSvg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

const getSpanMillis = (series) => Math.max(MIN_SPAN_MILLIS, series.at(-1).millis - series[0].millis);

/** An unknown value is a gap in the curve. */
function splitAtUnknown(series, key) {
  const runs = [[]];
  series.forEach((sample) => (sample[key] === null ? runs.push([]) : runs.at(-1).push(sample)));
  return runs.filter((run) => run.length);
}

function createCurve(series, key, maxValue, box) {
  const span = getSpanMillis(series);
  const getX = (sample) => box.right - ((series.at(-1).millis - sample.millis) / span) * (box.right - box.left);
  const getY = (sample) => box.bottom - (sample[key] / maxValue) * (box.bottom - box.top);
  return splitAtUnknown(series, key).flatMap((run) => {
    const points = run.map((sample) => `${getX(sample).toFixed(1)},${getY(sample).toFixed(1)}`).join(" ");
    return [
      createSvg("polygon", { class: "area", points: `${getX(run[0])},${box.bottom} ${points} ${getX(run.at(-1))},${box.bottom}` }),
      createSvg("polyline", { class: "line", points }),
    ];
  });
}

export function createSparkline(series) {
  const recent = series.slice(-60);
  const maxLag = Math.max(2, ...recent.map((sample) => sample.lag));
  const curve = recent.length ? createCurve(recent, "lag", maxLag, { left: 0, right: 40, top: 1, bottom: 14 }) : [];
  return createSvg("svg", { class: "plot", viewBox: "0 0 40 16", "aria-hidden": true }, ...curve);
}

/** Plots `key` of each sample on an axis that reaches at least `minScale`. */
export function createPlot(series, key, minScale, formatValue) {
  const plot = createSvg("svg", { class: "plot", viewBox: "0 0 306 92", role: "img", "aria-label": `${key} over time` });
  if (!series.length) return plot;
  const box = { left: 42, right: 306, top: 6, bottom: 76 };
  const peak = Math.max(minScale, ...series.map((sample) => sample[key]));
  const step = 2 * 10 ** Math.floor(Math.log10(peak / 2));
  const maxValue = Math.ceil(peak / step) * step;
  for (const fraction of [0, 0.5, 1]) {
    const y = box.bottom - fraction * (box.bottom - box.top);
    plot.append(
      createSvg("line", { class: "grid", x1: box.left, x2: box.right, y1: y, y2: y }),
      createSvg("text", { x: box.left - 6, y: y + 3, "text-anchor": "end" }, fraction ? formatValue(fraction * maxValue) : "0"),
    );
  }
  plot.append(
    createSvg("text", { x: box.left, y: 90 }, `${formatSeconds(getSpanMillis(series) / 1000)} earlier`),
    createSvg("text", { x: box.right, y: 90, "text-anchor": "end" }, "last update"),
    ...createCurve(series, key, maxValue, box),
  );
  return plot;
}
