const WINDOW_MILLIS = 10 * 60 * 1000;
const seriesByOffice = new Map();
let lastPointMillis = 0;

export const getLastPointMillis = () => lastPointMillis;

/** Returns the office's samples of the last ten minutes: {millis, lag, rows}, oldest first. */
export const getSeries = (officeId) => seriesByOffice.get(officeId) ?? [];

export function addPoints(points) {
  for (const point of points) {
    lastPointMillis = point.epoch_millis;
    point.office_ids.forEach((officeId, index) => {
      const series = getSeries(officeId);
      series.push({ millis: lastPointMillis, lag: point.lag_seconds[index], rows: point.backlog_rows[index] });
      while (series[0].millis < lastPointMillis - WINDOW_MILLIS) series.shift();
      seriesByOffice.set(officeId, series);
    });
  }
}

/** Returns the office's largest backlog since it last had no lag. */
export function getPeakBacklog(officeId) {
  const series = getSeries(officeId);
  const startIndex = series.findLastIndex((sample) => sample.lag < 1) + 1;
  return Math.max(1, ...series.slice(startIndex).map((sample) => sample.rows));
}
