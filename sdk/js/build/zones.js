// The time zones that guest/zones.js searches, from the pinned release of IANA's database.

import { createRequire } from "node:module";
import { deflateRawSync } from "node:zlib";

const require = createRequire(import.meta.url);

/** A year whose January and July give the names of a zone's standard and daylight time. */
const NAMING_YEAR = 2025;

/**
 * A line for each zone: its names in lower case, each between spaces, then a tab, and then its rules
 * as JSON, deflated, in base64. A program unpacks only the zones that it uses.
 */
export function timeZones() {
  const moment = require("moment-timezone");
  /** @type {{ zones: string[], links: string[] }} */
  const { zones, links } = require("moment-timezone/data/packed/latest.json");
  /** @param {string} packed */
  const line = (packed) => {
    /** @type {{ name: string, offsets: number[], untils: number[] }} */
    const { name, offsets, untils } = moment.tz.unpack(packed);
    const names = [name, ...links.filter((link) => link.startsWith(`${name}|`)).map((link) => link.split("|")[1])];
    const ends = untils.slice(0, -1).map((ms) => Math.round(ms / 1000));
    const rules = {
      offsets: offsets.map((minutesWest) => Math.round(-60 * minutesWest)),
      lengths: ends.map((end, at) => end - (ends[at - 1] ?? 0)),
      titles: Object.fromEntries(names.map((each) => [each.toLowerCase(), titlesOf(each, moment.tz.zone(name))])),
    };
    return ` ${names.join(" ").toLowerCase()} \t${deflateRawSync(JSON.stringify(rules), { level: 9 }).toString("base64")}\n`;
  };
  return zones.map(line).join("");
}

/**
 * What `Date`'s `toString` calls standard and daylight time. There are none for a zone that is newer than this Node.js.
 * @param {string} timeZone
 * @param {{ utcOffset(ms: number): number }} zone
 */
function titlesOf(timeZone, zone) {
  const seasons = [Date.UTC(NAMING_YEAR, 0), Date.UTC(NAMING_YEAR, 6)].sort((one, other) => zone.utcOffset(other) - zone.utcOffset(one));
  try {
    const format = new Intl.DateTimeFormat("en-US", { timeZone, timeZoneName: "long" });
    return seasons.map((ms) => format.formatToParts(ms).find(({ type }) => type === "timeZoneName").value);
  } catch {
    return [];
  }
}
