// What needs Unicode's tables, or a locale.

import { domainToASCII, domainToUnicode } from "node:url";

import { digest, probe, probeEach, randomChoices } from "./probes.js";

probe("normal forms", () => ["NFC", "NFD", "NFKC", "NFKD"].map((form) => escape("ẛ̣ﬁé한".normalize(form))));

/** In blocks, so that a difference has a place. It leaves out the surrogates, and most ideographs and Korean syllables. */
const BLOCKS = [[0, 0x2000], [0x2000, 0x3500], [0xa400, 0xad00], [0xf900, 0x12000], [0x16000, 0x17000], [0x1cc00, 0x1fc00], [0x2f800, 0x2fb00]];
const blocks = () => BLOCKS.map(([from, to]) => Array.from({ length: to - from }, (_, at) => String.fromCodePoint(from + at)).join(""));

probe("normal forms of every character", () => blocks().map((text) => [text.normalize("NFKC"), text.normalize("NFD"), text.normalize("NFKD").normalize()].map(digest)));
probe("cases of every character", () => blocks().map((text) => [text.toLowerCase(), text.toUpperCase()].map(digest)));
probeEach("case", {
  "has a final sigma": () => ["ΟΔΟΣ", "ΟΔΟΣ ΚΑΙ", "Σ", "ΑΣΑ", "Α.Σ", "ΑΣ'Α", "ΑΣ\u0345", "\u0345Σ", "𐐀Σ", "ΣΣ"].flatMap((word) => [word.toLowerCase(), word.toLocaleLowerCase()]),
  "is of any value": () => [String.prototype.toUpperCase.call(true), Object("İ").toLowerCase(), "".toLowerCase.name],
  "but not of nothing": () => String.prototype.toLowerCase.call(null),
});
probe("domains", () => ["Español.COM", "e\u0301。fr", "a b"].flatMap((name) => [domainToASCII(name), domainToUnicode(name)]));

const ALPHABETS = ["aAáàäæÆeEœoOøsSßẞlLłŀ·ﬁfi- 019１²", "иИйЙ\u0306\u0323еёЕ", "かがカガｶヵーあぁアゝ한하ㅎ中一𠀀", "เแกขาำํ่", "اأآإ\u0654َيئ", "कक़ािोொொ🌊👍🏽\u200d\ue000"];

function randomWords(alphabet, count) {
  const [pick, letters] = [randomChoices(), [...alphabet]];
  return Array.from({ length: count }, () => Array.from({ length: pick([1, 2, 3, 4]) }, () => pick(letters)).join(""));
}

probe("normal forms of random words", () => ALPHABETS.map((alphabet) => ["NFC", "NFKD"].map((form) => digest(randomWords(alphabet, 200).join(" ").normalize(form)))));
for (const options of [{}, { numeric: true }, { sensitivity: "base" }, { sensitivity: "accent" }, { sensitivity: "case" }]) {
  probe("order of random words", () => ALPHABETS.map((alphabet) => randomWords(alphabet, 60).sort(new Intl.Collator("en", options).compare).join()));
}
probe("graphemes", () => [...ALPHABETS, "👨‍👩‍👧🇩🇪🇫🇷\r\nक्षि"].map((text) => Array.from(new Intl.Segmenter().segment(text), ({ index }) => index).join()));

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
