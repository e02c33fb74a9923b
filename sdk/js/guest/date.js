// Local time in `Date`. The engine knows only UTC, so each method works on a date that is shifted by the zone's offset.

import { CYCLE_MS, localZone } from "./zones.js";

const EngineDate = Date;
const { parse: parseAsUtc, UTC: timeOfFields } = EngineDate;
/** @type {Record<string, Function>} */
const engine = Object.fromEntries(Object.entries(Object.getOwnPropertyDescriptors(EngineDate.prototype)).map(([name, { value }]) => [name, value]));

const LAST_INSTANT = 8.64e15;

/** Text in one of these forms does not mean local time. */
const ISO_DAY = /^([+-]\d{6}|\d{4})(-\d\d){0,2}$/;
const NAMED_ZONE = /(?<![a-z])(z|utc?|gmt|[ecmp][sd]t)(?![a-z])/i;
const OFFSET = /:\d[\d:.]*([ap]m)?[+-]\d|:\d.*\s[+-]\d/i;
/** As in `3-Nov-2024`, where the engine would take the second dash for the year's sign. */
const DASHED_MONTH = /(?<=\d)-([a-z]{3,9})-(?=\d)/i;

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
 * What the clocks show at the first or the last instant may be no valid date, so it is read 400 years nearer.
 * @type {(date: Date, field: string) => number}
 */
function localField(date, field) {
  const instant = timeOf(date);
  const cycles = Math.abs(instant) > LAST_INSTANT - CYCLE_MS ? Math.sign(instant) : 0;
  const shown = new EngineDate(instant - cycles * CYCLE_MS + localZone().offsetAt(instant));
  return engine[`get${field}`].call(shown) + (field.endsWith("Year") ? 400 * cycles : 0);
}

/** @param {unknown} given */
function parse(given) {
  const text = `${given}`.replace(DASHED_MONTH, " $1 ");
  const [time, plain] = [parseAsUtc(text), text.replace(/\(.*?(\)|$)/g, "")];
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
  if (args.length > 1) args = [localZone().instantOf(Reflect.apply(timeOfFields, null, args))];
  else if (args.length === 1 && (process.env.TZ || (typeof args[0] === "string" && DASHED_MONTH.test(args[0])))) args = [primitiveOf(args[0])].map((value) => (typeof value === "string" ? parse(value) : value));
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
  defineMethod(`set${field}`, (date, args) => engine.setTime.call(date, localZone().instantOf(engine[`set${field}`].apply(shownIn(date), args))));
}

/** @param {Date} date */
const minutesWest = (date) => (Number.isNaN(timeOf(date)) ? NaN : Math.trunc(-localZone().offsetAt(timeOf(date)) / 60_000) + 0);

/** @param {Date} date */
function timeText(date) {
  const minutes = minutesWest(date);
  const digits = String(100 * Math.trunc(Math.abs(minutes) / 60) + (Math.abs(minutes) % 60)).padStart(4, "0");
  const offset = `GMT${minutes > 0 ? "-" : "+"}${digits}`;
  return `${engine.toTimeString.call(shownIn(date)).split(" ")[0]} ${offset} (${localZone().titleAt(timeOf(date)) ?? offset.replace(/..$/, ":$&")})`;
}

/** @param {Date} date */
const dayText = (date) => engine.toDateString.call(shownIn(date));

defineMethod("getTimezoneOffset", minutesWest);
defineMethod("toDateString", dayText);
defineMethod("toTimeString", (date) => (Number.isNaN(timeOf(date)) ? "Invalid Date" : timeText(date)));
defineMethod("toString", (date) => (Number.isNaN(timeOf(date)) ? "Invalid Date" : `${dayText(date)} ${timeText(date)}`));

Object.defineProperties(LocalDate, Object.getOwnPropertyDescriptors(EngineDate));
define(LocalDate, "parse", parse);
define(EngineDate.prototype, "constructor", LocalDate);
define(globalThis, "Date", LocalDate);
