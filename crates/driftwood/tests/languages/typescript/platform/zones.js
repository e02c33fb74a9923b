// Local time. The years are those on which every recent release of the zones' data agrees.

import { probe } from "./probes.js";

const GETTERS = ["FullYear", "Month", "Date", "Day", "Hours", "Minutes", "Seconds", "TimezoneOffset"];
const TEXTS = [
  "10:00 3-Nov-2024", "Sun, 03-Nov-2024 10:00:00 GMT", "Sunday, 06-Nov-94 08:49:37 GMT",
  "2024-07-01", "2024-07", "2024-07-01T09:00", "2024-07-01 09:00:00.5", "2024-07-01T09:00Z", "2024-07-01T09:00:00-03:00", "7/1/2024", "July 1, 2024 9:00 PM",
  "Mon, 01 Jul 2024 09:00:00 GMT", "1 Jul 2024 09:00 EST", "Jul 1 09:00:00 +0100 2024", "Jul 1 2024 09:00 (UTC)", "2024-7-1", "nonsense",
];

for (const zone of ["America/New_York", "Europe/Dublin", "Australia/Lord_Howe", "Asia/Kolkata", "Pacific/Apia", "Etc/GMT+5", "UTC"]) {
  probe(`local time in ${zone}`, () => {
    process.env.TZ = zone;
    // Among these are an hour that is skipped, one that comes twice, and a day that Samoa left out.
    const fields = [[2024, 6, 1, 9], [2024, 2, 10, 2, 30], [2024, 10, 3, 1, 30], [2024, 9, 27, 1, 30], [2011, 11, 30, 12], [99, 0], [2700, 6], [NaN, 0]];
    const dates = fields.map((each) => new Date(...each));
    const moved = (setter, ...args) => new Date(2024, 2, 9, 12)[setter](...args);
    const seen = [
      dates.map((date) => [date.getTime(), GETTERS.map((name) => date[`get${name}`]()).join(), date.toLocaleString("en-US").replace(/\s/g, " ")]),
      [dates[0], dates[5], dates[7]].map((date) => [String(date), date.toDateString(), date.toTimeString(), new Date(String(date)).getTime()]),
      TEXTS.map((text) => [Date.parse(text), new Date(text).getTime()]),
      [moved("setDate", 11), moved("setHours", 48, 5), moved("setMonth", 11), moved("setFullYear", 2020, 6), new Date(NaN).setFullYear(2024)],
      new (class extends Date {})(2024, 0).getTime(),
      [-8.64e15, 8.64e15].map((time) => GETTERS.map((name) => new Date(time)[`get${name}`]())),
    ];
    delete process.env.TZ;
    return seen;
  });
}

probe("named zones", () => ["Europe/Berlin", "asia/tokyo", "US/Pacific"].map((timeZone) => new Date(1.72e12).toLocaleString("en-US", { timeZone }).replace(/\s/g, " ")));

probe("setters, and the ends of time", () => {
  const before = process.env.TZ;
  const calls = [["Hours", 9], ["Hours", 1, 2, 3, 4, 5], ["Milliseconds", 0], ["Minutes"], ["Seconds", "7", undefined], ["Date", 0, 9], ["Month", -13.5, 31], ["Year", 99], ["FullYear", 50], ["FullYear", 275760, 8, 13]];
  const results = ["Etc/GMT-9", "Etc/GMT+5"].map((zone) => {
    process.env.TZ = zone;
    const made = [[275760, 8, 13, 9], [-271821, 3, 19, 19], [99, 14, 31], [2020, NaN], [1e20, 0]].map((fields) => +new Date(...fields));
    return [made, [8.64e15, -8.64e15, 0, NaN].map((at) => [String(new Date(at)).split(" (")[0], calls.map(([field, ...args]) => new Date(at)[`set${field}`](...args))])];
  });
  if (before === undefined) delete process.env.TZ;
  else process.env.TZ = before;
  return results;
});
