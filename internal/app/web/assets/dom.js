// Helpers for the document. Text always goes through textContent, so names stay text.

import { translate } from "./messages.js";

// The default of Windows and macOS. The browser reports a slower double click of the mouse in event.detail.
const doubleClickIntervalMs = 500;

/**
 * Returns the element with id, which must exist and be an instance of type.
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element #${id} is missing or not a ${type.name}`);
  return element;
}

/**
 * Creates an element with a class and children. A string child becomes text.
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tagName
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Sets the text of the element with id, and hides the element if text is empty. An unchanged text is
 * not written, so that screen readers do not announce it again.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  const element = getElement(id, HTMLElement);
  if (element.textContent !== text) element.textContent = text;
  element.hidden = text === "";
}

/**
 * @param {string} id
 * @param {boolean} isVisible
 */
export function setVisible(id, isVisible) {
  getElement(id, HTMLElement).hidden = !isVisible;
}

/**
 * Sets a status pill.
 * @param {string} id
 * @param {string} text
 * @param {"neutral" | "live" | "good" | "warning"} tone
 */
export function setPill(id, text, tone) {
  setText(id, text);
  getElement(id, HTMLElement).dataset.tone = tone;
}

/**
 * Calls action when the button with id is clicked, or when key is pressed outside a text field.
 * @param {string} id
 * @param {() => unknown} action
 * @param {string} [key]
 */
export function bindButton(id, action, key) {
  const button = getElement(id, HTMLButtonElement);
  button.addEventListener("click", () => action());
  if (!key) return;
  button.setAttribute("aria-keyshortcuts", key.toUpperCase());
  document.addEventListener("keydown", (event) => {
    const isInField = event.target instanceof Element && event.target.matches("textarea, input:not([type=range])");
    const hasModifier = event.ctrlKey || event.metaKey || event.altKey;
    // On a layout without Latin letters, the key's position decides.
    const isKey = /^[ -~]$/.test(event.key) ? event.key.toLowerCase() === key : event.code === `Key${key.toUpperCase()}`;
    if (!isKey || isInField || hasModifier || !button.offsetParent) return;
    event.preventDefault(); // A focused select element would change to an option that starts with the letter.
    if (!event.repeat) button.click();
  });
}

/**
 * Makes a double click or a held key operate a button once. The first click may reverse the button's
 * command, or move another button under the pointer.
 * @param {(button: HTMLButtonElement) => boolean} [isExempt] Selects buttons that accept every click.
 */
export function ignoreRepeatedClicks(isExempt) {
  /** @type {WeakMap<HTMLButtonElement, number>} */
  const clickTimes = new WeakMap();
  document.addEventListener("click", (event) => {
    const button = event.target instanceof Element && event.target.closest("button");
    if (!button) return;
    const isRepeated = event.detail > 1 || event.timeStamp - (clickTimes.get(button) ?? -Infinity) < doubleClickIntervalMs;
    if (isRepeated && !isExempt?.(button)) {
      event.preventDefault();
      event.stopPropagation();
    } else {
      clickTimes.set(button, event.timeStamp);
    }
  }, { capture: true });
  document.addEventListener("keydown", (event) => {
    if (event.repeat && event.key === "Enter") event.preventDefault();
  });
}

/**
 * Makes the button with id copy the result of getText to the clipboard.
 * @param {string} id
 * @param {() => string} getText
 */
export function bindCopyButton(id, getText) {
  const label = getElement(id, HTMLButtonElement).textContent ?? "";
  bindButton(id, async () => {
    await navigator.clipboard.writeText(getText());
    setText(id, translate("copied"));
    setTimeout(() => setText(id, label), 1500);
  });
}

/**
 * Returns the first letters of the first two words of name.
 * @param {string} name
 */
export function getInitials(name) {
  return name.split(/\s+/, 2).map((word) => [...word][0] ?? "").join("").toUpperCase();
}

/** @param {string} tag */
export function getEnglishLanguageName(tag) {
  try {
    return new Intl.DisplayNames(["en"], { type: "language" }).of(tag) ?? tag;
  } catch {
    return tag; // Intl refuses some valid tags, such as those for private use.
  }
}

/**
 * Returns a position as a player shows it, such as "4:05" or "1:04:05".
 * @param {number} seconds
 */
export const formatPosition = (seconds) => new Date(1000 * seconds).toISOString().slice(11, 19).replace(/^(00:)?0?/, "");
