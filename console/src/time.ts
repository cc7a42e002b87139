// Times are epoch milliseconds, and are always shown in UTC.

export const [SECOND, MINUTE, HOUR, DAY] = [1e3, 6e4, 36e5, 864e5];

/** Leaves out its end. */
export type Interval = { from: number; to: number };

export function parseInterval(text: string | null): Interval | undefined {
  const [from, to] = (text ?? "").split("/").map((it) => Date.parse(/T[\d:.]+$/.test(it) ? `${it}Z` : it));
  return from < to ? { from, to } : undefined;
}

export const iso = (time: number) => new Date(time).toISOString();
export const intervalText = ({ from, to }: Interval) => `${iso(from)}/${iso(to)}`;
export const condition = ({ from, to }: Interval) =>
  `__time >= MILLIS_TO_TIMESTAMP(${from}) AND __time < MILLIS_TO_TIMESTAMP(${to})`;

/** To whole multiples of `step`. */
export const widen = ({ from, to }: Interval, step: number) => ({
  from: Math.floor(from / step) * step,
  to: Math.ceil(to / step) * step,
});

/** Reads a table file's `10m`. */
export function parseDuration(text: string) {
  const units: Record<string, number> = { ms: 1, s: SECOND, m: MINUTE, h: HOUR, d: DAY };
  return [...text.matchAll(/(\d+)(ms|[smhd])/g)].reduce((sum, [, count, unit]) => sum + +count * units[unit], 0);
}

const STEPS = [
  ...[1, 2, 5, 10, 30].flatMap((count) => [count * SECOND, count * MINUTE]),
  ...[1, 3, 6, 12].map((count) => count * HOUR),
  ...[1, 2, 7, 30, 90].map((count) => count * DAY),
].sort((a, b) => a - b);

/** The shortest round length that cuts `interval` into at most `most` steps. */
export function roundStep({ from, to }: Interval, most: number) {
  const least = (to - from) / most;
  return STEPS.find((step) => step >= least) ?? Math.ceil(least / (365 * DAY)) * 365 * DAY;
}

/** For an axis whose ticks are `step` apart. */
export function tickLabel(time: number, step: number) {
  const [date, clock] = iso(time).split("T");
  if (step >= 30 * DAY) return date;
  if (time % DAY === 0)
    return new Date(time).toLocaleDateString("en", { month: "short", day: "numeric", timeZone: "UTC" });
  return clock.slice(0, step < SECOND ? 12 : step < MINUTE ? 8 : 5);
}
