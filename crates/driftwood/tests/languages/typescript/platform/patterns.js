// Regular expressions that need Unicode's tables.

import { digest, probe, probeEach, randomChoices } from "./probes.js";

const SAMPLE = "Éa1 ж_中-🌊\\p";
const TITLE = "The team’s Plan 2";

probe("properties", () =>
  ["\\p{Lu}", "\\P{L}", "[\\p{N}\\p{Script=Han}]", "[^\\P{Ll}a]", "\\p{sc=Cyrl}|\\p{Emoji_Presentation}", "\\\\p|[\\]]\\p{L}"].map((source) => {
    const made = new RegExp(source, "gu");
    return [SAMPLE.match(made), SAMPLE.split(made), made.source, RegExp(made, "u").test(SAMPLE)];
  }),
);
probe("literals", () => [SAMPLE.replace(/\p{L}+/gu, "."), /\p{L}/.test("p{L}"), /^\p{RGI_Emoji}$/v.test("👍🏽"), /[\p{L}--\p{Ll}]/v.exec("aB")]);

const slug = (pattern) => TITLE.replace(pattern, "-");
const SOURCE = "[^a-z0-9]+";
const AsyncFunction = (async () => {}).constructor;

probeEach("a negated class that ignores case", {
  "in a literal": () => [slug(/[^a-z0-9]+/giu), slug(/[^a-z0-9]+/giv)],
  "however it is made"() {
    const Alias = RegExp;
    class Subclass extends RegExp {}
    const made = [new RegExp(SOURCE, "giu"), RegExp(/[^a-z0-9]+/, "giu"), new Alias(SOURCE, "giu"), new /x/.constructor(SOURCE, "giu"), new Subclass(SOURCE, "giu"), /x/.compile(SOURCE, "giu")];
    return made.map((pattern) => [slug(pattern), TITLE.split(pattern), `${pattern}`, pattern instanceof RegExp, pattern instanceof Subclass]);
  },
  /* oxlint-disable no-eval */
  "in code that is made at run time": async () => [eval(`/${SOURCE}/giu`), new Function(`return/${SOURCE}/giu`)(), await AsyncFunction(`return /${SOURCE}/giu`)()].map(slug),
  "but not in its strings or divisions": () => new Function("a", "iu", 'return ["/[^k]/iu", 8 /a/iu]')(2, 2),
});

probeEach("RegExp", {
  "is still the class": () => [RegExp.name, RegExp.length, /x/.constructor === RegExp, RegExp(/x/).source, new RegExp().source, /(b)/.test("abc") && RegExp.$1],
  "and so is Function": () => [Function.name, (() => {}) instanceof Function, (() => {}).constructor === Function, Function("return 1")()],
  "keeps its text": () => ["a/[/]\\/\\p{L}\n", "é"].map((source) => new RegExp(source, "iu")).map(({ source, flags }) => [source, flags]),
  "refuses what is not a pattern": () =>
    [["\\p{Nothing}", "u"], ["[\\p{L}-z]", "u"], ["\\p{RGI_Emoji}", "u"], ["[^\\p{RGI_Emoji}]", "v"], ["(é", "i"], ["é", "iuv"]].map(([source, flags]) => {
      try {
        return new RegExp(source, flags);
      } catch (error) {
        return error.name;
      }
    }),
  "folds what a group matched": () => ["éÉ", "жЖ", "ςΣ"].map((text) => [/^(.)\1$/iu.test(text), /^(.)\1$/i.test(text)]),
  "finds emoji while it ignores case": () => ["👍🏽", "a"].map((text) => [/^\p{RGI_Emoji}$/iv.test(text), /^[\p{RGI_Emoji}A]+$/iv.test(text)]),
  "folds strings in a class": () => ["SK", "ſK", "𐐀Ж", "a"].map((text) => /^[\q{sk|𐐨ж|A}]$/iv.test(text)),
});

/** The planes that have letters, and some of the rest. */
const characters = (last) => Array.from({ length: last }, (_, code) => (code >> 11 === 0x1b ? "" : String.fromCodePoint(code))).join("") + "\u{e0101}\u{10fffd}";

probe("properties of every character", () => {
  const text = characters(0x20000);
  return ["L", "Lowercase", "scx=Deva", "Extended_Pictographic", "Cn"].map((name) => digest(text.replace(new RegExp(`\\p{${name}}{1,999}`, "gu"), "")));
});

for (const flags of ["gi", "giu"]) {
  probe(`what each letter matches with ${flags}`, () => {
    const letters = characters(0x1f000).match(/\p{Changes_When_Casemapped}/gu);
    const text = letters.join("");
    // Each class has letters that are far apart, so that no mistake is hidden by a neighbour.
    const classes = Array.from({ length: 13 }, (_, first) => letters.filter((it, at) => at % 13 === first && (it.length === 1 || flags === "giu")).join(""));
    return classes.flatMap((inside) => [`[${inside}]`, `[^${inside}]`, [...inside].join("|")]).map((source) => digest(text.replace(new RegExp(source, flags), "")));
  });
}

for (const flags of ["i", "iu"]) {
  probe(`what a backreference equates with ${flags}`, () => {
    const letters = characters(0x1f000).match(/\p{Changes_When_Casemapped}/gu);
    const pair = new RegExp("^(.)\\1$", flags);
    const others = (letter) => [letter.toLowerCase(), letter.toUpperCase(), letter.toUpperCase().toLowerCase()];
    return digest(letters.map((letter) => others(letter).map((other) => +pair.test(letter + other) + 2 * pair.test(other + letter))).join());
  });
}

const DOUBLED = "აბ ᲐᲑ, 𐐨𐐩 𐐀𐐁, ſo SO; no ᲐᲐ";

probeEach("a backreference that ignores case", {
  "gives the text's own letters": () => [/(\S+) \1/iu, /(?<word>\S+) \k<word>(x)?/diu].map((it) => it.exec(DOUBLED.slice(6))).map((it) => [it, { ...it }, it.indices]),
  "works in each method": () => [DOUBLED.replace(/(\S+) \1/giu, "$1"), DOUBLED.split(/(\S+) \1/iu), DOUBLED.search(/(\S\S) \1/i), Array.from(DOUBLED.matchAll(/(\S+) \1/giv), (it) => [it, it.index])],
  "keeps its place": () => [3, 7].map((lastIndex) => Object.assign(/(\S+) \1/iuy, { lastIndex })).map((it) => [it.test(DOUBLED), it.lastIndex, it.source]),
  "is right for plain text": () => ["<B>x</b>", "<b>x</i>"].map((text) => [/<(\w+)>.*<\/\1>/i.exec(text), /<([^>]+)>.*<\/\1>/i.exec(text)]),
});

const MEMBERS = ["k", "S", "é", "ß", "ς", "ǅ", "ı", "ა", "a-z", "A-F", "À-ÿ", "Α-Ω", "\\w", "\\W", "\\d", "\\S"];
const UNICODE_MEMBERS = ["𐐨", "\\u{1e900}-\\u{1e905}", "\\p{Lu}", "\\P{Ll}", "\\p{sc=Greek}"];
const TEXT = "aAfFkKKsSſ1_ éÉÿŸßẞσςΣµμǄǅǆıiIİაᲐ𐐀𐐨𞤀𞤢’中";

for (const flags of ["gi", "gu", "giu"]) {
  probe(`random patterns with ${flags}`, () => {
    const pick = randomChoices();
    const member = () => pick(flags.includes("u") ? [...MEMBERS, ...UNICODE_MEMBERS] : MEMBERS);
    const atom = pick.bind(null, [member, () => `[${member()}${member()}]`, () => `[^${member()}${member()}]`, () => pick(["\\b.", "\\B.", `(?<!${member()}).`])]);
    return Array.from({ length: 150 }, () => atom()() + pick(["", "+", `|${atom()()}`])).map((source) => `${source} ${TEXT.replace(new RegExp(source, flags), "·")}`);
  });
}

probe("sets that ignore case", () =>
  ["[[a-z]--[k]]", "[\\p{L}--[a-z]]", "[\\w&&[^s]]", "[^[^é𐐨]]", "\\P{Lu}", "[^\\p{Ll}]", "\\W", "[ς[Ⴀ-Ⴥ]]"].map((source) => TEXT.replace(new RegExp(source, "giv"), "·")),
);
