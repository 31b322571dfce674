// The page's texts in its language. The server puts that language's part of messages.json into the page.

/** @typedef {keyof typeof import("../messages.json")} MessageKey */

/** @type {Record<string, string | (Partial<Record<Intl.LDMLPluralRule, string>> & {other: string})>} */
const messages = JSON.parse(document.getElementById("messages")?.textContent ?? "{}");

export const pageLanguage = document.documentElement.lang || "en";
/** The browser's regional variant of pageLanguage, such as pt-BR, which selects the formats of numbers and times. */
export const locale = navigator.languages.find((tag) => tag.split("-")[0] === pageLanguage) ?? pageLanguage;

const pluralRules = new Intl.PluralRules(locale);
export const formatNumber = new Intl.NumberFormat(locale).format;
export const formatPercent = new Intl.NumberFormat(locale, { style: "percent" }).format;

/**
 * Returns the message with key, and with values in place of its placeholders.
 * @param {MessageKey} key
 * @param {Record<string, string | number>} [values] A number is formatted for the locale, and count selects the plural form.
 */
export function translate(key, values = {}) {
  const message = messages[key] ?? key;
  const text = typeof message === "string" ? message : (message[pluralRules.select(Number(values.count))] ?? message.other);
  return text.replace(/\{(\w+)\}/g, (_, name) => (typeof values[name] === "number" ? formatNumber(values[name]) : values[name]));
}
