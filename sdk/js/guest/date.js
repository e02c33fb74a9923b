// Local time in `Date`. The engine knows only UTC, so each method works on a date that is shifted by the zone's offset.

import { CYCLE_MS, localZone } from "./zones.js";

const EngineDate = Date;
const { parse: parseAsUtc, UTC: timeOfFields } = EngineDate;
/** @type {Record<string, Function>} */
const engine = Object.fromEntries(Object.entries(Object.getOwnPropertyDescriptors(EngineDate.prototype)).map(([name, { value }]) => [name, value]));

const LAST_INSTANT = 8.64e15;
const FIELDS = ["FullYear", "Month", "Date", "Hours", "Minutes", "Seconds", "Milliseconds"];

/** Text in one of these forms does not mean local time. */
const ISO_DAY = /^([+-]\d{6}|\d{4})(-\d\d){0,2}$/;
const NAMED_ZONE = /(?<![a-z])(z|utc?|gmt|[ecmp][sd]t)(?![a-z])/i;
const OFFSET = /:\d[\d:.]*([ap]m)?[+-]\d|:\d.*\s[+-]\d/i;
/** As in `3-Nov-2024`, where the engine would take the second dash for the year's sign. */
const DASHED_MONTH = /(?<=\d)-([a-z]{3,9})-(?=\d)/i;
const MONTH_AND_YEAR = /^\s*(?<month>[A-Za-z]{3,9})[\s,./-]+(?<year>\d{4})\s*$/;
const YEAR_AND_MONTH = /^\s*(?<year>\d{4})[\s,./-]+(?<month>[A-Za-z]{3,9})\s*$/;
/** Its letters may be small. */
const RFC_3339 = /^([+-]\d{6}|\d{4})-\d\d-\d\d[Tt ][\d:.]+([Zz]|[+-][\d:]+)?$/;

/** @type {(date: Date) => number} */
const timeOf = (date) => engine.getTime.call(date);

/**
 * A date whose fields in UTC are what the zone's clocks show.
 * @param {Date} date
 */
export function shownIn(date, zone = localZone()) {
  const instant = timeOf(date);
  return new EngineDate(instant + zone.offsetAt(instant));
}

/**
 * What the clocks show at the first or the last instant may be no valid date, so it is read `years` nearer.
 * @type {(date: Date) => { shown: Date, years: number }}
 */
function shownNearer(date) {
  const instant = timeOf(date);
  const cycles = Math.abs(instant) > LAST_INSTANT - CYCLE_MS ? Math.sign(instant) : 0;
  return { shown: new EngineDate(instant - cycles * CYCLE_MS + localZone().offsetAt(instant)), years: 400 * cycles };
}

/** @type {(date: Date, field: string) => number} */
function localField(date, field) {
  const { shown, years } = shownNearer(date);
  return engine[`get${field}`].call(shown) + (field.endsWith("Year") ? years : 0);
}

/**
 * When the clocks show these `FIELDS`. Unlike with `Date.UTC`, they may lie beyond the last valid date.
 * @param {number[]} fields
 */
function instantOfFields(fields) {
  const [year, month, day = 1, hours = 0, minutes = 0, seconds = 0, ms = 0] = fields.map(Math.trunc);
  const cycles = Math.floor((year + month / 12) / 400) - 5;
  const monthStart = timeOfFields(2000, 12 * (year - 400 * cycles - 2000) + month) + cycles * CYCLE_MS;
  return localZone().instantOf(monthStart + (((24 * (day - 1) + hours) * 60 + minutes) * 60 + seconds) * 1000 + ms);
}

/** @param {number} year */
const fullYear = (year) => (year > -1 && year < 100 ? 1900 + Math.trunc(year) : year);

/** @type {(date: Date, field: string, args: any[]) => number} */
function setLocalField(date, field, args) {
  if (field === "Year") return setLocalField(date, "FullYear", [fullYear(+args[0])]);
  const at = FIELDS.indexOf(field);
  const { shown, years } = at === 0 && Number.isNaN(timeOf(date)) ? { shown: new EngineDate(0), years: 0 } : shownNearer(date);
  const fields = FIELDS.map((name) => engine[`get${name}`].call(shown));
  fields[0] += years;
  const given = [args[0], ...args.slice(1, engine[`set${field}`].length)].map((value) => +value);
  return engine.setTime.call(date, instantOfFields(fields.toSpliced(at, given.length, ...given)));
}

/** What Node.js reads and the engine does not, in a form that it does. @param {string} text */
function respelt(text) {
  const { month, year } = (MONTH_AND_YEAR.exec(text) ?? YEAR_AND_MONTH.exec(text))?.groups ?? {};
  if (month) return `${month} 1 ${year}`;
  return RFC_3339.test(text) ? text.toUpperCase() : text;
}

/** @param {unknown} given */
function parse(given) {
  let text = `${given}`.replace(DASHED_MONTH, " $1 ");
  let time = parseAsUtc(text);
  if (Number.isNaN(time)) time = parseAsUtc((text = respelt(text)));
  if (!process.env.TZ) return time;
  const plain = text.replace(/\(.*?(\)|$)/g, "");
  return ISO_DAY.test(text) || NAMED_ZONE.test(plain) || OFFSET.test(plain) ? time : timeOf(new EngineDate(localZone().instantOf(time)));
}

/** @type {(value: any) => unknown} */
function primitiveOf(value) {
  if (Object(value) !== value || value instanceof EngineDate) return value;
  return typeof value.valueOf?.() === "number" ? value : `${value}`;
}

/** @param {any[]} args */
function LocalDate(...args) {
  if (!new.target) return new EngineDate().toString();
  if (args.length > 1) args = [process.env.TZ ? instantOfFields([fullYear(+args[0]), ...args.slice(1, FIELDS.length)]) : Reflect.apply(timeOfFields, null, args)];
  else if (args.length === 1 && (typeof args[0] === "string" || process.env.TZ)) args = [primitiveOf(args[0])].map((value) => (typeof value === "string" ? parse(value) : value));
  return Reflect.construct(EngineDate, args, new.target);
}

/** @type {(owner: object, name: string, value: Function) => void} */
function define(owner, name, value) {
  Object.defineProperty(owner, name, { value, writable: true, configurable: true });
}

/** @type {(name: string, method: (date: Date, args: any[]) => unknown) => void} */
function defineMethod(name, method) {
  define(EngineDate.prototype, name, /** @this {Date} */ function (/** @type {any[]} */ ...args) {
    return method(this, args);
  });
}

for (const field of ["FullYear", "Year", "Month", "Date", "Day", "Hours", "Minutes", "Seconds", "Milliseconds"]) {
  defineMethod(`get${field}`, (date) => (process.env.TZ ? localField(date, field) : engine[`get${field}`].call(date)));
  if (field === "Day") continue;
  defineMethod(`set${field}`, (date, args) => (process.env.TZ ? setLocalField(date, field, args) : engine[`set${field}`].apply(date, args)));
}

/** @param {Date} date */
const minutesWest = (date) => (Number.isNaN(timeOf(date)) ? NaN : Math.trunc(-localZone().offsetAt(timeOf(date)) / 60_000) + 0);

/** @param {Date} date */
function timeText(date) {
  const minutes = minutesWest(date);
  const digits = String(100 * Math.trunc(Math.abs(minutes) / 60) + (Math.abs(minutes) % 60)).padStart(4, "0");
  const offset = `GMT${minutes > 0 ? "-" : "+"}${digits}`;
  return `${engine.toTimeString.call(shownNearer(date).shown).split(" ")[0]} ${offset} (${localZone().titleAt(timeOf(date)) ?? offset.replace(/..$/, ":$&")})`;
}

/** @param {Date} date */
function dayText(date) {
  const { shown, years } = shownNearer(date);
  const text = engine.toDateString.call(shown);
  return years === 0 ? text : text.replace(/-?\d+$/, (/** @type {string} */ year) => Number(year) + years);
}

defineMethod("getTimezoneOffset", minutesWest);
defineMethod("toDateString", dayText);
defineMethod("toTimeString", (date) => (Number.isNaN(timeOf(date)) ? "Invalid Date" : timeText(date)));
defineMethod("toString", (date) => (Number.isNaN(timeOf(date)) ? "Invalid Date" : `${dayText(date)} ${timeText(date)}`));

Object.defineProperties(LocalDate, Object.getOwnPropertyDescriptors(EngineDate));
define(LocalDate, "parse", parse);
define(EngineDate.prototype, "constructor", LocalDate);
define(globalThis, "Date", LocalDate);
