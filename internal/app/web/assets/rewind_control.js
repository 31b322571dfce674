// The attendee's controls for pausing and rewinding. The core schedules the rewound media, and this only sends it commands.

import { bindButton, formatPosition, getElement, setText, setVisible } from "./dom.js";
import { formatNumber, locale, translate } from "./messages.js";
import { OutageOffer } from "./outage_offer.js";
import { tabStorage } from "./storage.js";

/**
 * @typedef {object} RewindStatus rewind.Status in Go. Positions are milliseconds on the region's timeline.
 * @property {boolean} is_available
 * @property {boolean} is_active The page does not play live.
 * @property {boolean} is_paused
 * @property {number} rate
 * @property {"" | "loading" | "egress_cap" | "server"} wait_reason
 * @property {boolean} has_range The positions and the offset are valid.
 * @property {number} start_ms
 * @property {number} live_ms
 * @property {number} position_ms
 * @property {number} calendar_offset_ms A position plus this is a Unix time.
 * @property {{start_ms: number, end_ms: number}[] | null} cuts
 */

/**
 * @typedef {object} RewindCommand rewindcommand.Command in Go.
 * @property {boolean} [needs_range]
 * @property {boolean} [is_live]
 * @property {number} [position_ms]
 * @property {number} [offset_ms]
 * @property {boolean} [is_paused]
 * @property {number} [rate]
 */

const storageKey = "rewind";
const stepMs = 10_000;
const fastRate = 1.5;
/** @type {Record<string, number | undefined>} The offsets of the keys on the seek bar. */
const keyOffsetsMs = { ArrowLeft: -stepMs, ArrowDown: -stepMs, ArrowRight: stepMs, ArrowUp: stepMs, PageDown: -6 * stepMs, PageUp: 6 * stepMs };
// A usual seek plays sooner, and should not flash a notice.
const loadingNoticeDelayMs = 800;
const noticeDurationMs = 5000;
// For this time after a command, a focused seek bar tells a screen reader of its position.
const announcementMs = 700;
const landscapePhoneQuery = matchMedia("(max-height: 440px) and (orientation: landscape)");
const clockFormat = new Intl.DateTimeFormat(locale, { timeStyle: "medium" });

/** @param {number} durationMs */
const formatDuration = (durationMs) => formatPosition(Math.max(durationMs / 1000, 0));

/**
 * Returns the seek bar's value for positionMs, from 0 to 1.
 * @param {RewindStatus} status
 * @param {number} positionMs
 */
function getShare({ start_ms: startMs, live_ms: liveMs }, positionMs) {
  return Math.min(Math.max((positionMs - startMs) / Math.max(liveMs - startMs, 1), 0), 1);
}

/**
 * Returns the command with which a new core continues the rewind of status, if there is one.
 * @param {RewindStatus} [status]
 * @returns {RewindCommand | undefined}
 */
export function getResumeCommand(status) {
  return status?.is_active && status.has_range ? { position_ms: status.position_ms, is_paused: status.is_paused, rate: status.rate } : undefined;
}

/** On a phone in landscape the bar replaces the title, so that it takes no height from the picture. Full screen has no title. */
function positionBar() {
  const [bar, predecessor] = ["rewind", landscapePhoneQuery.matches && !document.fullscreenElement ? "title" : "meeting"].map((id) => getElement(id, HTMLElement));
  if (predecessor.nextElementSibling !== bar) predecessor.after(bar);
}

export class RewindControl {
  /** Why the rewound media does not play or has jumped, or empty. */
  notice = "";
  #seekBar = getElement("rewind-position", HTMLInputElement);
  #offer = new OutageOffer((durationMs) => this.#sendCommand({ offset_ms: -durationMs, is_paused: false }));
  /** @type {import("./attendee_view.js").Source | undefined} The source, if it can rewind now. */
  #source;
  /** @type {RewindCommand | undefined} What the page played before a reload. */
  #restoredCommand = JSON.parse(tabStorage.getItem(storageKey) ?? "null") ?? undefined;
  /** @type {number | undefined} The seek bar's value at a seek that awaits the range. */
  #pendingShare;
  #isDragging = false;
  #wasAvailable = false;
  #commandTime = -Infinity;
  #playTime = 0;
  #activeTime = -Infinity;

  constructor() {
    bindButton("rewind-pause", () => this.#sendCommand({ is_paused: !this.activeStatus?.is_paused }), "k");
    bindButton("rewind-back", () => this.#sendCommand({ offset_ms: -stepMs }), "j");
    bindButton("rewind-live", () => this.#sendCommand({ is_live: true }), "l");
    bindButton("rewind-speed", () => this.activeStatus && this.#sendCommand({ rate: this.activeStatus.rate > 1 ? 1 : fastRate }));
    setText("rewind-speed", `${formatNumber(fastRate)}×`);
    // A page whose user never approaches the controls asks its server for nothing.
    for (const type of ["pointerenter", "focusin"]) getElement("rewind", HTMLElement).addEventListener(type, () => this.#sendCommand({ needs_range: true }));
    this.#seekBar.addEventListener("input", () => (this.#isDragging = true));
    for (const type of ["pointerup", "pointercancel", "blur"]) this.#seekBar.addEventListener(type, () => (this.#isDragging = false));
    this.#seekBar.addEventListener("change", () => this.#seekToShare(this.#seekBar.valueAsNumber));
    this.#seekBar.addEventListener("keydown", (event) => this.#handleKey(event));
    addEventListener("pagehide", () => this.#storePosition());
    positionBar();
    landscapePhoneQuery.addEventListener("change", positionBar);
    document.addEventListener("fullscreenchange", positionBar);
  }

  /** The status while the page does not play live. */
  get activeStatus() {
    return this.#source?.rewind?.is_active ? this.#source.rewind : undefined;
  }

  /** @param {RewindCommand} command */
  #sendCommand(command) {
    this.#source?.sendRewindCommand?.(command);
    this.#commandTime = performance.now();
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    const offsetMs = keyOffsetsMs[event.key];
    if (event.altKey || event.ctrlKey || event.metaKey) return;
    if (offsetMs) this.#sendCommand({ offset_ms: offsetMs });
    else if (event.key === "Home" || event.key === "End") this.#seekToShare(Number(event.key === "End"));
    else return;
    event.preventDefault();
  }

  /** @param {number} share */
  #seekToShare(share) {
    const status = this.#source?.rewind;
    this.#isDragging = false;
    this.#pendingShare = undefined;
    if (share === 1) return this.#sendCommand({ is_live: true });
    if (status?.has_range) return this.#sendCommand({ position_ms: Math.round(status.start_ms + share * (status.live_ms - status.start_ms)) });
    this.#pendingShare = share;
    this.#sendCommand({ needs_range: true });
  }

  #storePosition() {
    tabStorage.setItem(storageKey, JSON.stringify(getResumeCommand(this.activeStatus) ?? this.#restoredCommand ?? null));
  }

  /**
   * Call it at each report of the player. Unlike a timer, those are not throttled in a hidden tab.
   * @param {import("./attendee_view.js").Source} source
   */
  watchForOutage(source) {
    if (this.#wasAvailable) this.#offer.watchSource(source);
  }

  /**
   * Call it several times a second.
   * @param {import("./attendee_view.js").Source} source
   */
  render(source) {
    const status = source.rewind?.is_available && source.meeting?.phase === "live" ? source.rewind : undefined;
    const now = performance.now();
    this.#source = status && source;
    setVisible("rewind", Boolean(status));
    this.#wasAvailable ||= Boolean(status);
    this.watchForOutage(source);
    this.#offer.render(Boolean(status));
    if (status && this.#restoredCommand) this.#sendCommand(this.#restoredCommand);
    if (status || source.meeting?.is_rewind_off) this.#restoredCommand = undefined;
    if (status?.has_range && this.#pendingShare !== undefined) this.#seekToShare(this.#pendingShare);
    if (this.activeStatus) this.#activeTime = now;
    if (!this.activeStatus?.wait_reason) this.#playTime = now;
    // A picture that no server has confirmed expires.
    source.player.isSuspended = Boolean(this.activeStatus?.is_paused || this.activeStatus?.wait_reason) && this.activeStatus?.wait_reason !== "server";
    this.notice = source.meeting?.is_rewind_off && now - this.#activeTime < noticeDurationMs ? translate("rewind_off") : this.#describePlayback(now);
    if (!status) return;
    this.#renderButtons(status);
    this.#renderSeekBar(status, now);
  }

  /** @param {number} now */
  #describePlayback(now) {
    const status = this.activeStatus;
    if (status?.wait_reason === "egress_cap") return translate("rewind_wait_egress_cap");
    if (status?.wait_reason === "server") return translate("rewind_wait_server");
    if (now - this.#playTime > loadingNoticeDelayMs) return translate("rewind_loading");
    const followsCut = status?.cuts?.some(({ end_ms: endMs }) => endMs <= status.position_ms && status.position_ms < endMs + noticeDurationMs);
    return followsCut ? translate("rewind_cut") : "";
  }

  /** @param {RewindStatus} status */
  #renderButtons({ is_active: isActive, is_paused: isPaused, rate }) {
    const pauseLabel = isPaused ? translate("rewind_play") : translate("rewind_pause");
    setAttributes("rewind-pause", { "aria-label": pauseLabel, title: `${pauseLabel} (K)`, "data-paused": isPaused });
    // Unlike a disabled button, these keep the focus.
    setAttributes("rewind-speed", { "aria-pressed": isActive && rate > 1, "aria-disabled": !isActive });
    setAttributes("rewind-live", { "aria-disabled": !isActive });
  }

  /**
   * @param {RewindStatus} status
   * @param {number} now
   */
  #renderSeekBar(status, now) {
    const { has_range: hasRange, start_ms: startMs, live_ms: liveMs } = status;
    const isSelecting = this.#isDragging || this.#pendingShare !== undefined;
    const share = isSelecting ? this.#seekBar.valueAsNumber : hasRange && status.is_active ? getShare(status, status.position_ms) : 1;
    if (!isSelecting && this.#seekBar.valueAsNumber !== share) this.#seekBar.valueAsNumber = share;
    this.#seekBar.style.setProperty("--position", `${(100 * share).toFixed(1)}%`);
    const cutStops = (status.cuts ?? []).map((cut) => [cut.start_ms, cut.end_ms].map((positionMs) => `${(100 * getShare(status, positionMs)).toFixed(1)}%`));
    this.#seekBar.style.setProperty("--cuts", cutStops.map(([start, end]) => `transparent ${start}, var(--cut-color) ${start} ${end}, transparent ${end},`).join(" "));
    const elapsedMs = share * (liveMs - startMs);
    const behind = hasRange && share < 1 ? translate("rewind_behind", { duration: formatDuration(liveMs - startMs - elapsedMs) }) : "";
    const elapsed = hasRange ? formatDuration(elapsedMs) : "";
    setText("rewind-elapsed", elapsed);
    setText("rewind-behind", behind);
    if (hasRange) setAttributes("rewind-elapsed", { title: clockFormat.format(startMs + elapsedMs + status.calendar_offset_ms) });
    // A screen reader announces each change of a focused slider.
    if (document.activeElement === this.#seekBar && now - this.#commandTime > announcementMs) return;
    setAttributes("rewind-position", { "aria-valuetext": behind ? `${elapsed}, ${behind}` : translate("phase_live") });
  }
}

/**
 * Writes those of attributes that have changed.
 * @param {string} id
 * @param {Record<string, string | boolean>} attributes
 */
function setAttributes(id, attributes) {
  const element = getElement(id, HTMLElement);
  for (const [name, value] of Object.entries(attributes)) {
    if (element.getAttribute(name) !== String(value)) element.setAttribute(name, String(value));
  }
}
