import { createSvgElement } from "./elements.js";

const COLOR_COUNT = 4;
// A wider drawing would be scaled down with its labels.
const CHART_WIDTH = Math.min(860, window.innerWidth - 62);
const CHART = { width: CHART_WIDTH, height: 128, left: 46, right: CHART_WIDTH - 4, top: 8, bottom: 108 };
const MAX_SAMPLE_GAP_MILLIS = 3500;
const SPARKLINE = { width: 150, height: 20 };
const COMPACT_NUMBER = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export function getVersionClass(version) {
  return `version-${version % COLOR_COUNT}`;
}

export function formatTime(timeMillis) {
  return new Date(Number(timeMillis)).toLocaleTimeString("en-GB");
}

export function sumValues(values) {
  return values.reduce((sum, value) => sum + Number(value), 0);
}

function createScale(minValue, maxValue, minPosition, maxPosition) {
  const range = maxValue - minValue || 1;
  return (value) => (minPosition + ((value - minValue) / range) * (maxPosition - minPosition)).toFixed(1);
}

function createLabel(x, y, anchor, text) {
  return createSvgElement("text", { x, y, dy: 4, "text-anchor": anchor }, text);
}

function splitAtGaps(points) {
  const series = [];
  points.forEach((point, index) => {
    if (index === 0 || point.timeMillis - points[index - 1].timeMillis > MAX_SAMPLE_GAP_MILLIS) {
      series.push([]);
    }
    series.at(-1).push(point);
  });
  return series;
}

/** Plots two or more `{timeMillis, counts}` points as stacked areas, the newest version lowest. */
export function createRecordChart(points) {
  const versions = [...new Set(points.flatMap((point) => Object.keys(point.counts)))];
  versions.sort((first, second) => first - second);
  const sumFrom = (point, index) => sumValues(versions.slice(index).map((version) => point.counts[version] ?? 0));
  const maxCount = Math.max(...points.map((point) => sumFrom(point, 0)));
  const startMillis = points[0].timeMillis;
  const endMillis = points.at(-1).timeMillis;
  const getX = createScale(startMillis, endMillis, CHART.left, CHART.right);
  const getY = createScale(0, maxCount, CHART.bottom, CHART.top);
  const areas = versions.map((version, index) => {
    const outlines = splitAtGaps(points).map((series) => {
      const outline = series.map((point) => `${getX(point.timeMillis)},${getY(sumFrom(point, index))}`);
      return `M${getX(series[0].timeMillis)},${CHART.bottom} L${outline.join(" ")} V${CHART.bottom} Z`;
    });
    return createSvgElement("path", { class: `area ${getVersionClass(version)}`, d: outlines.join(" ") });
  });
  return createSvgElement(
    "svg",
    { class: "chart", viewBox: `0 0 ${CHART.width} ${CHART.height}`, role: "img" },
    createSvgElement("title", {}, "Records by version over time"),
    areas,
    [0, Math.round(maxCount / 2), maxCount].map((count) =>
      createLabel(CHART.left - 8, getY(count), "end", COMPACT_NUMBER.format(count)),
    ),
    createLabel(CHART.left, CHART.bottom + 12, "start", formatTime(startMillis)),
    createLabel(CHART.right, CHART.bottom + 12, "end", formatTime(endMillis)),
  );
}

export function createSparkline(values) {
  const getX = createScale(0, values.length - 1, 0, SPARKLINE.width);
  const getY = createScale(0, Math.max(...values), SPARKLINE.height - 1, 1);
  const points = values.map((value, index) => `${getX(index)},${getY(value)}`).join(" ");
  return createSvgElement("svg", { class: "sparkline", ...SPARKLINE }, createSvgElement("polyline", { points }));
}
