const WINDOW_MILLIS = 10 * 60 * 1000;
const seriesByOffice = new Map();
let lastPointMillis = 0;

export const getLastPointMillis = () => lastPointMillis;

/** Returns the office's samples of the last ten minutes: {millis, lag, rows}, oldest first. Null is unknown. */
export const getSeries = (officeId) => seriesByOffice.get(officeId) ?? [];

export function addPoints(points) {
  for (const point of points) {
    lastPointMillis = point.epoch_millis;
    for (const { office_id: officeId, lag, rows } of point.samples) {
      const series = getSeries(officeId);
      series.push({ millis: lastPointMillis, lag, rows });
      while (series[0].millis < lastPointMillis - WINDOW_MILLIS) series.shift();
      seriesByOffice.set(officeId, series);
    }
  }
}

/** Returns the share of the office's largest backlog since it last had no lag that is gone. */
export function getDrainedFraction(officeId) {
  const series = getSeries(officeId).filter((sample) => sample.lag !== null && sample.rows !== null);
  const backlogs = series.slice(series.findLastIndex((sample) => sample.lag < 1) + 1).map((sample) => sample.rows);
  return backlogs.length ? 1 - backlogs.at(-1) / Math.max(1, ...backlogs) : 0;
}
