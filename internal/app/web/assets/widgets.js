// Lists, tables and tiles that update in place, so that keyboard focus survives each new state.

import { createElement, getElement } from "./dom.js";
import { formatTime } from "./figures.js";

/**
 * @typedef {import("./figures.js").Value & {onClick?: () => unknown, className?: string, label?: string, isPressed?: boolean}} Content
 *     With onClick it is a button, whose accessible name is label.
 */

/** @type {WeakMap<Element, Map<string, HTMLElement>>} */
const childrenByKey = new WeakMap();

/**
 * Gives container one child for each item, and reuses the child of a key that it already has.
 * @template T
 * @param {Element} container
 * @param {T[]} items
 * @param {(item: T) => string} getKey
 * @param {(item: T) => HTMLElement} createChild
 * @param {(child: HTMLElement, item: T) => void} updateChild
 */
export function syncChildren(container, items, getKey, createChild, updateChild) {
  const previous = childrenByKey.get(container) ?? new Map();
  const current = new Map(items.map((item) => [getKey(item), previous.get(getKey(item)) ?? createChild(item)]));
  for (const [key, child] of previous) if (!current.has(key)) child.remove();
  [...current.values()].forEach((child, index) => {
    if (container.children[index] !== child) container.insertBefore(child, container.children[index] ?? null);
  });
  for (const item of items) updateChild(current.get(getKey(item)), item);
  childrenByKey.set(container, current);
}

/**
 * Writes content into element itself, which is a button if content has onClick.
 * @param {Element} element
 * @param {Content} content
 */
export function setContent(element, content) {
  if (element.textContent !== content.text) element.textContent = content.text;
  const attributes = { "data-tone": content.tone, "aria-label": content.label, "aria-pressed": content.isPressed?.toString() };
  for (const [name, value] of Object.entries(attributes)) {
    if (!value) element.removeAttribute(name);
    else if (element.getAttribute(name) !== value) element.setAttribute(name, value);
  }
  if (element instanceof HTMLButtonElement) Object.assign(element, { type: "button", className: content.className ?? "is-small", onclick: content.onClick });
}

/**
 * @template T
 * @typedef {{title: string, isText?: boolean, getContent: (row: T) => Content | string}} Column
 */

/**
 * @template T
 * @param {string} id
 * @param {Column<T>[]} columns
 * @param {T[]} rows
 * @param {(row: T) => string} getKey
 * @param {(row: T) => boolean} [isHeading]
 */
export function renderTable(id, columns, rows, getKey, isHeading) {
  const table = getElement(id, HTMLTableElement);
  const createRow = (/** @type {"td" | "th"} */ tagName) => createElement("tr", "", ...columns.map((column) => createElement(tagName, column.isText ? "is-text" : "", tagName === "th" ? column.title : "")));
  if (!table.tHead) table.append(createElement("thead", "", createRow("th")), createElement("tbody", ""));
  syncChildren(table.tBodies[0], rows, getKey, () => createRow("td"), (element, row) => {
    element.classList.toggle("is-heading", isHeading?.(row) ?? false);
    columns.forEach((column, index) => {
      const [cell, content] = [element.children[index], column.getContent(row)];
      if (typeof content === "string" || !content.onClick) return setContent(cell, typeof content === "string" ? { text: content } : content);
      if (!cell.firstElementChild) cell.replaceChildren(createElement("button", ""));
      setContent(cell.children[0], content);
    });
  });
}

/** @param {{title: string, value: import("./figures.js").Value, detail: string}[]} tiles */
export function renderTiles(tiles) {
  const createTile = (/** @type {{title: string}} */ tile) => createElement("div", "card", createElement("h2", "", tile.title), createElement("strong", ""), createElement("p", "muted"));
  syncChildren(getElement("tiles", HTMLElement), tiles, (tile) => tile.title, createTile, (element, tile) => {
    setContent(element.children[1], tile.value);
    setContent(element.children[2], { text: tile.detail });
  });
}

/** @param {string[]} alerts */
export function renderAlerts(alerts) {
  syncChildren(getElement("alerts", HTMLElement), alerts, (text) => text, (text) => createElement("li", "", text), () => {});
}

/** @typedef {{id: string, kind: string, subject?: string, speaker?: number, text?: string, is_block?: boolean, is_handover?: boolean, actor: string, time: string}} LogEntry */

/**
 * Lists the producers' actions in #log, the latest first.
 * @param {LogEntry[]} entries
 * @param {{id: number, name: string, subject?: string}[]} speakers
 * @param {{id: string, is_in_effect: boolean}[]} [pending] The entries that are not complete.
 */
export function renderLog(entries, speakers, pending = []) {
  const describeAction = (/** @type {LogEntry} */ { kind, subject, speaker: id, text, is_block, is_handover }) => {
    const speaker = speakers.find((candidate) => (subject ? candidate.subject === subject : candidate.id === id))?.name || subject || `speaker ${id}`;
    const guestName = speakers.find((candidate) => candidate.subject === text && /^guest-[0-9a-f]+$/.test(text ?? ""))?.name;
    return {
      go_live: "went live",
      end_meeting: "ended the meeting",
      pin_speaker: `pinned ${speaker}`,
      unpin_speaker: "removed the pin",
      mute_speaker: is_handover ? `took over from ${speaker}` : `muted ${speaker}`,
      unmute_speaker: is_handover ? "went on air" : `unmuted ${speaker}`,
      move_on_stage: `brought ${speaker} on stage`,
      move_backstage: `moved ${speaker} backstage`,
      set_banner: text ? `posted the banner “${text}”` : "removed the banner",
      disable_peering: `turned off peering in ${text}`,
      enable_peering: `turned on peering in ${text}`,
      revoke_subject: is_block ? `blocked links for “${text}”; nobody was found connected with one` : `removed ${guestName ? `the guest ${guestName} from the speakers` : text}`,
      set_egress_cap: text ? `raised the egress cap to ${text}` : "restored the configured egress cap",
      disable_rewind: "turned off rewind",
      enable_rewind: "turned on rewind",
      cut_rewind: kind === "cut_rewind" && `cut ${text?.split("-").map((time) => formatTime(Number(time))).join(" to ")} from rewind`,
      publish_replay: "asked to publish the replay",
      withdraw_replay: "withdrew the replay",
      remove_viewer: "removed a viewer from the replay",
      accept_loss: "accepted the loss of a speaker's media",
      force_start: `of ${text}: earlier commands may be missing`,
    }[kind] ?? kind;
  };
  const createEntry = (/** @type {LogEntry} */ entry) => createElement("li", "", createElement("time", "", formatTime(new Date(entry.time))), createElement("span", ""));
  syncChildren(getElement("log", HTMLElement), entries.toReversed(), (entry) => JSON.stringify(entry), createEntry, (element, entry) => {
    const outcome = pending.find((candidate) => candidate.id === entry.id);
    const note = outcome ? ` (pending${outcome.is_in_effect ? "" : ", not in effect yet"})` : "";
    setContent(element.children[1], { text: `${entry.actor} ${describeAction(entry)}${note}` });
  });
}
