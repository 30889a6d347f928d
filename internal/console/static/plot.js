import { formatNumber } from "./dom.js";

const MARGIN = { left: 46, right: 6, top: 8, bottom: 18 };
const MIN_SPAN_SECONDS = 60;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/**
 * Returns a round number of at least value, and at least 10.
 * @param {number} value
 */
function roundUpLimit(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 10)));
  return [10, 12, 16, 20, 30, 40, 60, 80, 100].map((tenths) => tenths * power / 10).find((limit) => limit >= value) ?? value;
}

/**
 * Draws one line for each field of samples. A null value leaves a gap.
 * @param {Element} svg
 * @param {Sample[]} samples
 * @param {SampleField[]} fields
 */
export function drawPlot(svg, samples, fields) {
  const { width, height } = svg.getBoundingClientRect();
  const end = Date.parse(samples[samples.length - 1].time);
  /** @param {Sample} sample */
  const getAge = (sample) => (end - Date.parse(sample.time)) / 1000;
  const span = Math.max(1, Math.ceil(getAge(samples[0]) / MIN_SPAN_SECONDS)) * MIN_SPAN_SECONDS;
  const limit = roundUpLimit(Math.max(...samples.flatMap((sample) => fields.map((field) => sample[field] ?? 0))));
  /** @param {number} age */
  const scaleX = (age) => width - MARGIN.right - (age / span) * (width - MARGIN.left - MARGIN.right);
  /** @param {number} value */
  const scaleY = (value) => height - MARGIN.bottom - (value / limit) * (height - MARGIN.top - MARGIN.bottom);

  const grid = [0, limit / 2, limit].flatMap((value) => [
    createShape("line", { x1: scaleX(span), x2: scaleX(0), y1: scaleY(value), y2: scaleY(value) }),
    createShape("text", { x: MARGIN.left - 6, y: scaleY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  const timeLabels = Object.entries({ start: span, middle: span / 2, end: 0 }).map(([anchor, age]) =>
    createShape("text", { x: scaleX(age), y: height - 3, "text-anchor": anchor }, age ? `${age} s ago` : "now"));
  const lines = fields.map((field, fieldIndex) => {
    const segments = samples.map((sample, index) => {
      if (sample[field] === null) return "";
      const point = `${scaleX(getAge(sample)).toFixed(1)} ${scaleY(sample[field]).toFixed(1)}`;
      // "h0" draws a dot for a value between two gaps.
      return (samples[index - 1]?.[field] ?? null) === null ? `M${point}h0` : `L${point}`;
    });
    return createShape("path", { class: `series-${fieldIndex}`, d: segments.join("") });
  });
  svg.replaceChildren(...grid, ...timeLabels, ...lines);
}
