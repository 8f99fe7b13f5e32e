// The ring over time: hashes run down, time runs across, and splits are drawn over the range that they cut.

import { $, clock, grouped } from './dom.js';

const BANDS = 256;
const SHORTEST_MS = 90_000;
const LONGEST_MS = 600_000;
const LONGEST_GAP_MS = 3000;
const MARGIN = { left: 44, top: 6, right: 2, bottom: 22 };
const STOPS = [[17, 21, 36], [56, 31, 104], [146, 42, 122], [232, 84, 96], [255, 168, 82], [255, 243, 186]];

function rgb(share) {
  const at = Math.min(1, share) * (STOPS.length - 1);
  const low = Math.min(STOPS.length - 2, Math.floor(at));
  return STOPS[low].map((channel, i) => Math.round(channel + (STOPS[low + 1][i] - channel) * (at - low)));
}

const PALETTE = Array.from({ length: 256 }, (_, i) => rgb(i / 255));

// The root lifts the faint end, so that ordinary load can be told from none.
const shade = share => PALETTE[Math.round(255 * Math.min(1, share) ** 0.6)];
export const colour = share => `rgb(${shade(share)})`;

/** How far round the ring a hash is, from 0 to 1. */
const place = hash => parseInt(hash, 16) / 2 ** 64;

export class HeatMap {
  samples = [];
  splits = [];
  #canvas = $('#map canvas');
  #tip = $('#map output');
  #box;
  #span;

  /** `onPick` is given the first and last hash of the bands around a click. */
  constructor(onPick) {
    const ramp = Array.from({ length: 11 }, (_, i) => colour(i / 10));
    $('#ramp').style.background = `linear-gradient(to right, ${ramp})`;
    new ResizeObserver(() => this.draw()).observe(this.#canvas);
    this.#canvas.onpointermove = event => this.#point(event);
    this.#canvas.onpointerleave = () => (this.#tip.hidden = true);
    this.#canvas.onclick = event => {
      const band = this.#under(event)?.band;
      band === undefined || onPick(hex(band).padEnd(16, '0'), hex(band).padEnd(16, 'f'));
    };
  }

  get newestMs() {
    return this.samples.at(-1)?.at_ms ?? 0;
  }

  add(samples) {
    this.samples.push(...samples);
    this.samples = this.samples.filter(sample => sample.at_ms > this.newestMs - LONGEST_MS);
    this.draw();
  }

  draw() {
    if (!this.samples.length) {
      return;
    }
    const { clientWidth: width, clientHeight: height } = this.#canvas;
    Object.assign(this.#canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    const pen = this.#canvas.getContext('2d');
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = `11px ${getComputedStyle(document.body).fontFamily}`;
    this.#box = { ...MARGIN, width: width - MARGIN.left - MARGIN.right, height: height - MARGIN.top - MARGIN.bottom };
    this.#span = Math.max(SHORTEST_MS, this.newestMs - this.samples[0].at_ms);

    this.#drawAxes(pen);
    pen.beginPath();
    pen.roundRect(this.#box.left, this.#box.top, this.#box.width, this.#box.height, 6);
    pen.clip();
    this.#drawHeat(pen);
    this.splits.filter(split => split.kind !== 'REBALANCE').forEach(split => this.#drawSplit(pen, split));
  }

  #x = ms => this.#box.left + this.#box.width * (1 - (this.newestMs - ms) / this.#span);
  #y = share => this.#box.top + this.#box.height * share;

  /** One pixel for each sample and band, stretched, because drawing 150,000 rectangles a second is slow. */
  #drawHeat(pen) {
    const peak = Math.max(1, ...this.samples.map(sample => Math.max(...sample.bands)));
    $('#peak').textContent = `${grouped(peak)} appends/s`;
    const image = new ImageData(this.samples.length, BANDS);
    this.samples.forEach((sample, column) => sample.bands.forEach((rate, band) => {
      const at = 4 * (band * image.width + column);
      image.data.set(shade(rate / peak), at);
      image.data[at + 3] = 255;
    }));
    const pixels = new OffscreenCanvas(image.width, image.height);
    pixels.getContext('2d').putImageData(image, 0, 0);

    pen.fillStyle = '#0b0e17';
    pen.fill();
    pen.imageSmoothingEnabled = false;
    this.samples.forEach((sample, column) => {
      const since = Math.max(this.samples[column - 1]?.at_ms ?? sample.at_ms - 1000, sample.at_ms - LONGEST_GAP_MS);
      const left = Math.floor(this.#x(since));
      const width = Math.ceil(this.#x(sample.at_ms)) - left;
      pen.drawImage(pixels, column, 0, 1, BANDS, left, this.#box.top, width, this.#box.height);
    });
  }

  #drawAxes(pen) {
    pen.fillStyle = '#8690a8';
    pen.textAlign = 'right';
    ['0000', '4000', '8000', 'c000', 'ffff'].forEach((label, i) =>
      pen.fillText(label, this.#box.left - 8, this.#y(i / 4) + 9 - 2.5 * i));
    pen.textAlign = 'center';
    const step = [15_000, 30_000, 60_000, 120_000].find(ms => ms / this.#span * this.#box.width > 90) ?? LONGEST_MS;
    for (let ms = Math.floor(this.newestMs / step) * step; this.#x(ms) > this.#box.left + 20; ms -= step) {
      this.#x(ms) < this.#x(this.newestMs) - 24 && pen.fillText(clock(ms), this.#x(ms), this.#y(1) + 16);
    }
  }

  #drawSplit(pen, split) {
    const left = Math.min(this.#x(split.intent_at_ms), this.#x(this.newestMs) - 4);
    const right = Math.max(left + 4, this.#x(split.ended_at_ms || this.newestMs));
    const top = this.#y(place(split.children[0].first)) - 2;
    const bottom = this.#y(place(split.children.at(-1).last)) + 2;
    pen.strokeStyle = pen.fillStyle = split.phase === 'ABORTED' ? '#8690a8' : '#6fe3ff';
    pen.lineWidth = 1.5;
    pen.setLineDash(split.ended_at_ms ? [] : [4, 3]);
    pen.beginPath();
    pen.roundRect(left, top, right - left, bottom - top, 2);
    for (const child of split.children.slice(1)) {
      pen.moveTo(left, this.#y(place(child.first)));
      pen.lineTo(right + (split.phase === 'DONE' ? 10 : 0), this.#y(place(child.first)));
    }
    pen.stroke();
    const label = `${split.kind.toLowerCase()} ${split.id}`;
    pen.textAlign = 'left';
    const start = Math.min(left, this.#x(this.newestMs) - pen.measureText(label).width - 4);
    pen.fillText(label, start, top > this.#y(0) + 16 ? top - 5 : bottom + 13);
  }

  /** The hottest band within a few pixels, since a band is thinner than a pointer is steady. */
  #under({ offsetX, offsetY }) {
    const sample = this.#box && this.samples.find(each => this.#x(each.at_ms) >= offsetX);
    if (!sample || offsetX < this.#x(sample.at_ms - LONGEST_GAP_MS) || offsetY < this.#y(0) || offsetY >= this.#y(1)) {
      return undefined;
    }
    const centre = Math.floor(BANDS * (offsetY - this.#box.top) / this.#box.height);
    const band = [0, -1, 1, -2, 2].map(offset => centre + offset)
      .reduce((best, other) => (sample.bands[other] > sample.bands[best] ? other : best));
    return { sample, band };
  }

  #point(event) {
    const found = this.#under(event);
    this.#tip.hidden = !found;
    if (found) {
      const { sample, band } = found;
      this.#tip.textContent = `${clock(sample.at_ms)} · ${hex(band)}… · ${grouped(sample.bands[band])} appends/s`;
      this.#tip.style.left = `${Math.max(0, event.offsetX - this.#tip.offsetWidth - 10)}px`;
      this.#tip.style.top = `${event.offsetY + 12}px`;
    }
  }
}

const hex = band => band.toString(16).padStart(2, '0');
