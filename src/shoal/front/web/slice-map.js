// The model as a grid on one canvas: a column for each layer, a square for each of its slices.

import { byId, count } from "./page.js";

const AXIS_PX = 20;
const MIN_LABEL_PX = 44;
const RAMP = [[23, 62, 98], [26, 128, 158], [52, 196, 180], [196, 244, 214]];

const formats = { holders: count, price: new Intl.NumberFormat("en", { maximumSignificantDigits: 2 }).format };
const canvas = byId("map");
let columns = [];
let rows = 0;
let measure = "holders";
let picked = null; // [column, row]

function shade(share) {
  const place = share * (RAMP.length - 1);
  const step = Math.min(Math.floor(place), RAMP.length - 2);
  return `rgb(${RAMP[step].map((from, i) => Math.round(from + (RAMP[step + 1][i] - from) * (place - step)))})`;
}

// Hot slices have many times the holders and the price of cold ones, so the scale is logarithmic.
function makeScale() {
  const values = columns.flat().filter((slice) => slice.holders && slice[measure] > 0).map((slice) => slice[measure]);
  const low = values.reduce((a, b) => Math.min(a, b), Infinity);
  const high = values.reduce((a, b) => Math.max(a, b), 0);
  byId("low").textContent = values.length ? formats[measure](low) : "";
  byId("high").textContent = values.length ? formats[measure](high) : "";
  return (value) => (high > low ? Math.log(Math.max(value, low) / low) / Math.log(high / low) : 0.5);
}

function describe() {
  const dearest = () => columns.flat().reduce((a, b) => (b.price > a.price ? b : a));
  const chosen = picked && columns[picked[0]]?.[picked[1]];
  const slice = chosen || (rows && dearest());
  if (!slice) return "";
  const coming = slice.coming ? ` (+${count(slice.coming)} coming)` : "";
  const about = [`holders ${count(slice.holders)}${coming}`, `price ${formats.price(slice.price)}`, slice.why];
  return `${chosen ? "Slice" : "Dearest"}: ${[slice.name, ...about].join(" · ")}`;
}

function draw() {
  const style = getComputedStyle(canvas);
  const [bad, warn, muted, text] = ["bad", "warn", "muted", "text"].map((name) => style.getPropertyValue(`--${name}`));
  const { clientWidth, clientHeight } = canvas;
  canvas.width = clientWidth * devicePixelRatio;
  canvas.height = clientHeight * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(pen, { font: `11px ${style.fontFamily}`, strokeStyle: text, lineWidth: 2 });

  const scale = makeScale();
  const width = clientWidth / columns.length;
  const height = (clientHeight - AXIS_PX) / rows;
  const gap = Math.min(3, width / 7, height / 7);
  const labelEvery = width >= MIN_LABEL_PX ? 1 : 5 * Math.ceil(MIN_LABEL_PX / width / 5);
  columns.forEach((slices, column) => {
    slices.forEach((slice, row) => {
      pen.fillStyle = slice.holders ? shade(scale(slice[measure])) : slice.coming ? warn : bad;
      pen.beginPath();
      pen.roundRect(column * width, row * height, width - gap, height - gap, gap);
      pen.fill();
      if (picked?.[0] === column && picked[1] === row) pen.stroke();
    });
    pen.fillStyle = muted;
    if (column % labelEvery === 0) pen.fillText(column || "layer 0", column * width, clientHeight - 4);
  });
  byId("slice").textContent = describe();
}

function pick(event) {
  const column = Math.floor((event.offsetX / canvas.clientWidth) * columns.length);
  const row = Math.floor((event.offsetY / (canvas.clientHeight - AXIS_PX)) * rows);
  if (picked?.[0] === column && picked[1] === row) return;
  picked = [column, row];
  draw();
}

export function showSlices(slices) {
  columns = [];
  for (const slice of slices) (columns[slice.layer] ??= []).push(slice);
  columns.forEach((layer) => layer.sort((a, b) => a.first_expert - b.first_expert || a.cell - b.cell));
  rows = columns.reduce((most, layer) => Math.max(most, layer.length), 0);
  draw();
}

export function colourBy(name) {
  measure = name;
  draw();
}

byId("ramp").style.background = `linear-gradient(to right, ${RAMP.map((rgb) => `rgb(${rgb})`)})`;
canvas.addEventListener("pointermove", pick);
canvas.addEventListener("pointerdown", pick);
canvas.addEventListener("mouseleave", () => {
  picked = null;
  draw();
});
new ResizeObserver(draw).observe(canvas);
