// The methods that depend on a locale. The engine has no locale data, and ignores their arguments.
//
// Here each gives what Node.js would in `en-US`, or throws.

import "./text/case.js";

import { shownIn } from "./date.js";
import { compare } from "./text/collation.js";
import { normalize } from "./text/normal-forms.js";
import { Zone } from "./zones.js";

const ADVICE = "a harness has no locale data; use toISOString or toFixed, or a package such as @formatjs/intl-datetimeformat";

/** `understood` has the values that each option may have. Returns the options. */
function accept(method, locales, options = {}, understood = {}) {
  const [locale = "en-US"] = [locales].flat();
  if (!/^(en|en-US|default)$/i.test(locale)) throw new RangeError(`${method} does not support the locale ${locale}: ${ADVICE}`);
  for (const [name, value] of Object.entries(options)) {
    if (value === undefined || understood[name]?.includes(value)) continue;
    throw new RangeError(`${method} does not support ${name}: ${JSON.stringify(value)}: ${ADVICE}`);
  }
  return options;
}

function define(prototype, name, value) {
  Object.defineProperty(prototype, name, { value, writable: true, configurable: true });
}

const twoDigits = (number) => String(number).padStart(2, "0");
const day = (date) => `${date.getUTCMonth() + 1}/${date.getUTCDate()}/${date.getUTCFullYear()}`;

function time(date) {
  const hours = date.getUTCHours();
  return `${hours % 12 || 12}:${twoDigits(date.getUTCMinutes())}:${twoDigits(date.getUTCSeconds())} ${hours < 12 ? "AM" : "PM"}`;
}

const DATE_FORMATS = { toLocaleDateString: day, toLocaleTimeString: time, toLocaleString: (date) => `${day(date)}, ${time(date)}` };
for (const [name, format] of Object.entries(DATE_FORMATS)) {
  define(Date.prototype, name, function (locales, options) {
    const { timeZone } = accept(name, locales, options, { timeZone: [options?.timeZone], hour12: [true] });
    return Number.isNaN(this.getTime()) ? "Invalid Date" : format(shownIn(this, timeZone === undefined ? undefined : Zone.named(`${timeZone}`)));
  });
}

const DIGIT_COUNTS = Array.from({ length: 21 }, (_, count) => count);

for (const { prototype } of [Number, BigInt]) {
  define(prototype, "toLocaleString", function (locales, options) {
    const understood = { minimumFractionDigits: DIGIT_COUNTS, maximumFractionDigits: DIGIT_COUNTS, style: ["decimal"] };
    const { minimumFractionDigits: fewest = 0, maximumFractionDigits: most = Math.max(fewest, 3) } = accept("toLocaleString", locales, options, understood);
    if (fewest > most) throw new RangeError("maximumFractionDigits is less than minimumFractionDigits");
    const number = this.valueOf();
    const sign = number < 0 || Object.is(number, -0) ? "-" : "";
    const text = String(number).replace(/^-/, "");
    return text === "NaN" ? text : sign + (text === "Infinity" ? "∞" : decimal(text, fewest, most));
  });
}

/** Rounds the digits as they are written, half away from zero, which `toFixed` does not. */
function decimal(text, fewest, most) {
  const [, whole, fraction = "", exponent = 0] = text.match(/^(\d+)(?:\.(\d+))?(?:e(.+))?$/);
  const shift = BigInt(Number(exponent) - fraction.length + most + 1);
  const tenths = shift < 0 ? BigInt(whole + fraction) / 10n ** -shift : BigInt(whole + fraction) * 10n ** shift;
  const digits = String((tenths + 5n) / 10n).padStart(most + 1, "0");
  const point = digits.length - most;
  const kept = digits.slice(point).replace(/0+$/, "").padEnd(fewest, "0");
  return digits.slice(0, point).replace(/\B(?=(\d{3})+$)/g, ",") + (kept && `.${kept}`);
}

/** Returns a function that compares two texts. */
export function collator(method, locales, options) {
  const understood = { numeric: [true, false], sensitivity: ["base", "accent", "case", "variant"], usage: ["sort"], ignorePunctuation: [false], caseFirst: ["false"] };
  const settings = { ...accept(method, locales, options, understood) };
  return (one, other) => compare(`${one}`, `${other}`, settings);
}

define(String.prototype, "localeCompare", function (other, locales, options) {
  return collator("localeCompare", locales, options)(this, other);
});

for (const [name, plain] of [["toLocaleLowerCase", "toLowerCase"], ["toLocaleUpperCase", "toUpperCase"]]) {
  define(String.prototype, name, function (locales) {
    // Only these languages have rules of their own.
    if (/^(az|el|hy|lt|tr)\b/i.test(locales ?? "")) accept(name, locales);
    return String(this)[plain]();
  });
}

define(String.prototype, "normalize", function (form = "NFC") {
  return normalize(String.prototype.concat.call(this), `${form}`);
});
