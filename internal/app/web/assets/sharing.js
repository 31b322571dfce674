// The control with which an attendee without the agent limits sharing.

import { retry, sendRequest } from "./api.js";
import { getElement } from "./dom.js";
import { formatNumber, translate } from "./messages.js";
import { originStorage } from "./storage.js";

const storageKey = "sharing";
const serverOnlyValue = "server-only";
// Each server has its own localStorage, and a cookie reaches the others. Any host of the domain can set it, so it only restricts.
const serverOnlyCookie = `meshrelay_sharing=${serverOnlyValue}`;
const cookieLifetimeSeconds = 400 * 24 * 3600;
/** @type {Record<string, number>} In bit/s. Any other choice uploads nothing. */
const uploadLimits = { unlimited: 0, "5Mbps": 5_000_000, "2Mbps": 2_000_000, "500kbps": 500_000 };
const { connection } = /** @type {any} */ (navigator);

export const isPhone = matchMedia("(hover: none) and (pointer: coarse)").matches;

/**
 * Returns the longest domain that contains the hosts of this page and of url, or "".
 * @param {string} url
 */
function getCommonDomain(url) {
  const labels = location.hostname.split(".");
  while (labels.length > 0 && !`.${new URL(url).hostname}`.endsWith(`.${labels.join(".")}`)) labels.shift();
  return labels.join(".");
}

/**
 * @param {string} choice
 * @param {string[]} serverURLs
 */
function storeChoice(choice, serverURLs) {
  originStorage.setItem(storageKey, choice);
  const maxAge = choice === serverOnlyValue ? cookieLifetimeSeconds : 0;
  // The browser ignores a domain that is a public suffix or a part of an IP address.
  for (const domain of new Set(serverURLs.map(getCommonDomain))) document.cookie = `${serverOnlyCookie}; Domain=${domain}; Max-Age=${maxAge}; SameSite=Lax`;
}

function loadChoice() {
  return document.cookie.split("; ").includes(serverOnlyCookie) ? serverOnlyValue : (originStorage.getItem(storageKey) ?? "unlimited");
}

/**
 * Keeps the limit with which the user came from another origin's page, unless this origin's choice is "servers only".
 * @param {string | null} choice Any that the control lacks stops the upload.
 */
export function restrictStoredSharing(choice) {
  if (choice && choice !== "unlimited" && loadChoice() !== serverOnlyValue) originStorage.setItem(storageKey, choice in uploadLimits || choice === serverOnlyValue ? choice : "off");
}

/** Names the options of #upload-limit that are a rate. */
export function labelUploadLimits() {
  for (const option of getElement("upload-limit", HTMLSelectElement).options) {
    if (uploadLimits[option.value]) option.text = translate("sharing_limit", { rate: `${formatNumber(uploadLimits[option.value] / 1e6)} Mbit/s` });
  }
}

function isMetered() {
  return Boolean(isPhone || connection?.saveData || connection?.type === "cellular");
}

/**
 * Returns what the stored choice and the browser's network allow on a page without the control.
 * @param {boolean} isServerOnly Whether this page's server has stored that choice.
 */
export function getStoredSharing(isServerOnly) {
  const choice = isServerOnly ? serverOnlyValue : loadChoice();
  return { allowsPeers: choice !== serverOnlyValue, uploadLimit: isMetered() ? -1 : (uploadLimits[choice] ?? -1) };
}

export class SharingControl {
  handleChange = () => {};
  #select = getElement("upload-limit", HTMLSelectElement);
  #hasSelection = false;
  #requests = new AbortController();
  /** @type {Map<string, Promise<unknown>>} By server URL. */
  #lastRequests = new Map();

  /**
   * Shows the control with the user's last choice. Phones and metered links do not upload, unless the user then selects it.
   * @param {string[]} serverURLs Those of all regions.
   * @param {boolean} isServerOnly Whether this page's server has stored that choice.
   */
  constructor(serverURLs, isServerOnly) {
    let wasMetered = false;
    let choice = isServerOnly ? serverOnlyValue : loadChoice();
    if (loadChoice() === serverOnlyValue) this.#sendChoice(choice, serverURLs);
    const applyNetwork = () => {
      wasMetered = isMetered();
      this.#select.value = wasMetered && choice !== serverOnlyValue ? "off" : choice;
    };
    this.#select.add(new Option(translate("sharing_server_only"), serverOnlyValue));
    applyNetwork();
    // The event also reports each new estimate of the link's speed.
    connection?.addEventListener("change", () => {
      if (isMetered() === wasMetered) return;
      applyNetwork();
      this.handleChange();
    });
    this.#select.hidden = false;
    this.#select.addEventListener("change", () => {
      if ([choice, this.#select.value].includes(serverOnlyValue)) this.#sendChoice(this.#select.value, serverURLs);
      [choice, this.#hasSelection] = [this.#select.value, true];
      storeChoice(choice, serverURLs);
      this.handleChange();
    });
  }

  /**
   * Tells each server whether choice is "servers only", until it answers. A cookie does not reach servers without a common domain.
   * @param {string} choice
   * @param {string[]} serverURLs
   */
  #sendChoice(choice, serverURLs) {
    this.#requests.abort();
    const { signal } = (this.#requests = new AbortController());
    const options = { method: choice === serverOnlyValue ? "POST" : "DELETE", keepalive: true };
    for (const url of new Set([location.origin, ...serverURLs])) {
      // The requests to one server stay in order. A server of the previous release refuses them.
      const previous = this.#lastRequests.get(url) ?? Promise.resolve();
      this.#lastRequests.set(url, previous.then(() => retry(() => sendRequest(`${url}/api/server-only`, options), () => {}, signal)).catch(() => {}));
    }
  }

  /**
   * Returns the selected option's value. While allowsPeers is true, that is a value of the agent's upload_limit. Automatic is undefined
   * unless it was selected on this page, since an earlier selection can precede a restriction on the agent's.
   */
  getChoice() {
    return this.#select.value === "unlimited" && !this.#hasSelection ? undefined : this.#select.value;
  }

  /** Returns the limit in bit/s: 0 for none, negative for no sharing. */
  getUploadLimit() {
    return uploadLimits[this.#select.value] ?? -1;
  }

  /** Reports whether the page may connect to colleagues, which shows them its address. */
  allowsPeers() {
    return this.#select.value !== serverOnlyValue;
  }
}
