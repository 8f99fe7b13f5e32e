// The ring over time: hashes run down, time runs across, and splits are drawn over the range that they cut.

import { $, clock, grouped } from './dom.js';
import { addTooltip, Frame, LONGEST_GAP_MS, splitColour } from './timeline.js';

const BANDS = 256;
const LABEL_HEIGHT = 13;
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
  #canvas = $('#map canvas');
  #samples = [];
  #frame;

  /** `onPick` is given the first and last hash of the bands around a click. */
  constructor(onPick) {
    const ramp = Array.from({ length: 11 }, (_, i) => colour(i / 10));
    $('#ramp').style.background = `linear-gradient(to right, ${ramp})`;
    addTooltip(this.#canvas, event => {
      const { sample, band } = this.#under(event) ?? {};
      return sample && `${clock(sample.at_ms)} · ${hex(band)}… · load ${grouped(sample.loads[band])} · ${grouped(sample.bands[band])} appends/s`;
    });
    this.#canvas.onclick = event => {
      const band = this.#under(event)?.band;
      band === undefined || onPick(hex(band).padEnd(16, '0'), hex(band).padEnd(16, 'f'));
    };
  }

  draw(samples, splits) {
    const frame = new Frame(this.#canvas, samples, 4);
    this.#samples = samples;
    this.#frame = frame;
    ['0000', '4000', '8000', 'c000', 'ffff'].forEach((label, i) => frame.labelLeft(label, frame.y(i / 4) + 9 - 2.5 * i));
    frame.clip();
    drawHeat(frame, samples);
    const shown = splits.filter(split => frame.extentOf(split)[1] > frame.left);
    const outlines = shown.map(split => drawSplit(frame, split));
    const taken = [...outlines];
    // Newest first, since a label that finds no room is left out.
    for (let i = shown.length - 1; i >= 0; i--) {
      taken.push(...drawLabel(frame, shown[i], outlines[i], taken));
    }
  }

  /** The hottest band within a few pixels, since a band is thinner than a pointer is steady. */
  #under({ offsetX, offsetY }) {
    const frame = this.#frame;
    const sample = frame?.sampleAt(this.#samples, offsetX);
    if (!sample || offsetY < frame.y(0) || offsetY >= frame.y(1)) {
      return undefined;
    }
    const centre = Math.floor(BANDS * (offsetY - frame.top) / frame.height);
    const band = [0, -1, 1, -2, 2].map(offset => centre + offset)
      .reduce((best, other) => (sample.loads[other] > sample.loads[best] ? other : best));
    return { sample, band };
  }
}

/** One pixel for each sample and band, stretched, because drawing 150,000 rectangles a second is slow. */
function drawHeat(frame, samples) {
  const peak = Math.max(1, ...samples.map(sample => Math.max(...sample.loads)));
  const appends = Math.max(0, ...samples.map(sample => Math.max(...sample.bands)));
  $('#peak').textContent = `load ${grouped(peak)} · ${grouped(appends)} appends/s`;
  const image = new ImageData(samples.length, BANDS);
  samples.forEach((sample, column) => sample.loads.forEach((rate, band) => {
    const at = 4 * (band * image.width + column);
    image.data.set(shade(rate / peak), at);
    image.data[at + 3] = 255;
  }));
  const pixels = new OffscreenCanvas(image.width, image.height);
  pixels.getContext('2d').putImageData(image, 0, 0);

  frame.pen.imageSmoothingEnabled = false;
  samples.forEach((sample, column) => {
    const since = Math.max(samples[column - 1]?.at_ms ?? sample.at_ms - 1000, sample.at_ms - LONGEST_GAP_MS);
    const left = Math.floor(frame.x(since));
    const width = Math.ceil(frame.x(sample.at_ms)) - left;
    frame.pen.drawImage(pixels, column, 0, 1, BANDS, left, frame.top, width, frame.height);
  });
}

/** Returns the box that it drew. */
function drawSplit(frame, split) {
  const { pen } = frame;
  const [left, right] = frame.extentOf(split);
  const top = frame.y(place(split.children[0].first)) - 2;
  const bottom = frame.y(place(split.children.at(-1).last)) + 2;
  pen.strokeStyle = splitColour(split);
  pen.lineWidth = 1.5;
  pen.setLineDash(split.ended_at_ms ? [] : [4, 3]);
  pen.beginPath();
  pen.roundRect(left, top, right - left, bottom - top, 2);
  for (const child of split.children.slice(1)) {
    pen.moveTo(left, frame.y(place(child.first)));
    pen.lineTo(right + (split.phase === 'DONE' ? 10 : 0), frame.y(place(child.first)));
  }
  pen.stroke();
  return { left, top, right, bottom };
}

/** At the first free place beside the split's outline. Returns the box that it took, or none. */
function drawLabel(frame, split, outline, taken) {
  const { pen } = frame;
  const text = `${split.kind.toLowerCase()} ${split.id}`;
  const { width } = pen.measureText(text);
  const aligned = Math.max(frame.left + 2, Math.min(outline.left, frame.left + frame.width - width - 4));
  const middle = (outline.top + outline.bottom - LABEL_HEIGHT) / 2;
  const box = [
    [aligned, outline.top - LABEL_HEIGHT - 1],
    [aligned, outline.bottom + 1],
    [outline.right + 14, middle],
    [outline.left - width - 5, middle],
  ]
    .map(([left, top]) => ({ left, top, right: left + width + 3, bottom: top + LABEL_HEIGHT }))
    .find(free => isInside(free, frame) && !taken.some(other => overlap(free, other)));
  if (!box) {
    return [];
  }
  // The dark edge keeps it legible on the hottest colour.
  Object.assign(pen, { textAlign: 'left', lineWidth: 3, lineJoin: 'round', strokeStyle: '#0b0e17', fillStyle: splitColour(split) });
  pen.setLineDash([]);
  pen.strokeText(text, box.left, box.bottom - 3);
  pen.fillText(text, box.left, box.bottom - 3);
  return [box];
}

const isInside = (box, frame) =>
  box.left >= frame.left && box.right <= frame.left + frame.width && box.top >= frame.y(0) && box.bottom <= frame.y(1);

const overlap = (one, other) =>
  one.left < other.right && other.left < one.right && one.top < other.bottom && other.top < one.bottom;

const hex = band => band.toString(16).padStart(2, '0');
