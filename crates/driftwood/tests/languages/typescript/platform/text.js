// What needs Unicode's tables, or a locale.

import { probe } from "./probes.js";

const SAMPLE = "Éa1 ж_中-🌊\\p";

probe("properties", () =>
  ["\\p{Lu}", "\\P{L}", "[\\p{N}\\p{Script=Han}]", "[^\\P{Ll}a]", "\\p{sc=Cyrl}|\\p{Emoji_Presentation}", "\\\\p|[\\]]\\p{L}"].map((source) => {
    const made = new RegExp(source, "gu");
    return [SAMPLE.match(made), SAMPLE.split(made), made.source, RegExp(made, "u").test(SAMPLE)];
  }),
);
probe("literals", () => [SAMPLE.replace(/\p{L}+/gu, "."), /\p{L}/.test("p{L}"), /^\p{RGI_Emoji}$/v.test("👍🏽"), /[\p{L}--\p{Ll}]/v.exec("aB")]);
probe("normal forms", () => ["NFC", "NFD", "NFKC", "NFKD"].map((form) => escape("ẛ̣ﬁé한".normalize(form))));

const WORDS = ["b", "B", "a", "Z", "_x", "-x", "é", "è", "e", "E", "ez", "10", "9", "a b", "ab", "ß", "st", "ø", "p", "ж", "中", "🌊", ""];
for (const options of [undefined, { numeric: true }, { sensitivity: "base" }]) {
  probe("order", () => [...WORDS].sort((one, other) => one.localeCompare(other, "en-US", options)));
}

probe("numbers", () => [0, -1234.5, 1e21, 1e-7, 0.9995, 1.0005, NaN, 10n ** 9n].map((number) => number.toLocaleString("en-US")));
probe("fractions", () => [1.005, 2, 1999.999].map((number) => number.toLocaleString("en", { minimumFractionDigits: 2, maximumFractionDigits: 2 })));
probe("dates", () =>
  [0, 1_800_000_000_000, 45_296_000].flatMap((ms) =>
    ["toLocaleString", "toLocaleDateString", "toLocaleTimeString"].map((name) => new Date(ms)[name]("en-US", { timeZone: "UTC" }).replace(/\s/g, " ")),
  ),
);
