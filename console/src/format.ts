import { ends, type Bounds, type Value } from "./api";
import { DAY, HOUR, MINUTE, SECOND, iso, parseInterval, type Interval } from "./time";

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 2 });
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const number = (value: Value) =>
  typeof value === "number" ? (Math.abs(value) < 1 ? short : whole).format(value) : String(value ?? "–");
export const lag = (offsets: number | null) => (offsets === null ? "unknown" : number(offsets));
export const compact = (value: number) => short.format(value);
export const count = (n: number, thing: string) => `${number(n)} ${thing}${n === 1 ? "" : "s"}`;

/** How far the bounds reach from an estimate: "±4%" if the farther one is within its size, and else both of them. */
export function margin(estimate: Value, bounds: Bounds) {
  const reach = Math.max(...ends(bounds).map((end) => Math.abs(end - Number(estimate))));
  const percent = reach && (100 * reach) / Math.abs(Number(estimate));
  if (!(percent < 100)) return `(${range(bounds)})`;
  // It is rounded up, so that it never claims more than the bounds do.
  const digits = percent >= 1 ? 0 : percent >= 0.1 ? 1 : 2;
  return `±${Math.ceil(percent * 10 ** digits) / 10 ** digits}%`;
}

/** As "+12%", "−3.4%" or "×25". What has grown from nothing is "new". */
export function change(now: Value, before: Value) {
  if (now === null || before === null) return "–";
  const percent = (100 * (Number(now) - Number(before))) / Math.abs(Number(before));
  if (Number(before) === 0) return Number(now) === 0 ? "0%" : "new";
  if (!isFinite(percent)) return "–";
  if (percent >= 900 && Number(before) > 0) return `×${compact(Number(now) / Number(before))}`;
  const size = +Math.abs(percent).toFixed(Math.abs(percent) < 10 ? 1 : 0);
  return `${size === 0 ? "" : percent > 0 ? "+" : "−"}${whole.format(size)}%`;
}

export const range = (bounds: Bounds) => ends(bounds).map(number).join(" to ");

export function bytes(size: number) {
  const power = Math.min(Math.floor(Math.log2(size || 1) / 10), 5);
  return `${+(size / 1024 ** power).toFixed(1)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export function duration(ms: number) {
  const units = { d: DAY, h: HOUR, min: MINUTE, s: SECOND };
  const [unit, length] = Object.entries(units).find(([, length]) => ms >= length) ?? ["ms", 1];
  return `${+(ms / length).toFixed(length > 1 ? 1 : 0)} ${unit}`;
}

const LONGEST_TEXT = 100;
export const shortened = (text: string) => (text.length > LONGEST_TEXT ? `${text.slice(0, LONGEST_TEXT)}…` : text);

export const cpu = (us: number) => (us < 1_000 ? `${Math.round(us)} µs` : duration(us / 1_000));

export const time = (at: number | string) => (typeof at === "number" ? iso(at) : at).slice(0, 19).replace("T", " ");

export function interval(given: Interval | string) {
  const parsed = typeof given === "string" ? parseInterval(given) : given;
  if (!parsed) return String(given);
  const [start, end] = [time(parsed.from), time(parsed.to)];
  return `${start} – ${start.slice(0, 10) === end.slice(0, 10) ? end.slice(11) : end}`;
}
