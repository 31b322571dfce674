// The attendee's page as the display of a room, which nobody operates: a link with display=room.

import { getJSON, linkParameters, requestMeeting, retry, sleep } from "./api.js";
import { getElement, setText, setVisible } from "./dom.js";

// The jitter spreads the requests of all rooms.
const minRecoveryDelayMs = 5000;
const recoveryJitterMs = 5000;
// The QR standard's light margin, in modules.
const quietZoneSize = 4;

export const isRoom = linkParameters.get("display") === "room";

/** Hides the controls, and keeps the screen on. */
export function startRoomDisplay() {
  document.body.classList.add("is-room");
  // A browser releases the lock of a hidden page.
  const holdWakeLock = () => document.hidden || navigator.wakeLock?.request().catch(() => {});
  document.addEventListener("visibilitychange", holdWakeLock);
  void holdWakeLock();
  const toggleFullscreen = () => (document.fullscreenElement ? document.exitFullscreen() : document.documentElement.requestFullscreen()).catch(() => {});
  addEventListener("dblclick", toggleFullscreen);
  addEventListener("keydown", (event) => event.code === "KeyF" && !event.ctrlKey && !event.metaKey && !event.repeat && toggleFullscreen());
  if (linkParameters.has("qr")) showSignInCode().catch(() => {}); // Without sign-in there is no address for everybody.
}

async function showSignInCode() {
  /** @type {{url: string, rows: string[]}} */
  const { url, rows } = await retry(() => getJSON("/api/sign-in-code"), () => {});
  const size = rows.length + 2 * quietZoneSize;
  const modules = rows.flatMap((row, y) => [...row].map((module, x) => (module === "1" ? `M${x + quietZoneSize} ${y + quietZoneSize}h1v1h-1z` : "")));
  const image = getElement("sign-in-code-image", SVGSVGElement);
  image.setAttribute("viewBox", `0 0 ${size} ${size}`);
  image.children[0].setAttribute("d", modules.join(""));
  setText("sign-in-address", url.replace(/^https:\/\//, ""));
  setVisible("sign-in-code", true);
}

/** Reloads the page once a server admits its link again. An earlier reload could end on the browser's error page, which stays. */
export async function recoverRoomDisplay() {
  do await sleep(minRecoveryDelayMs + recoveryJitterMs * Math.random());
  while (!(await requestMeeting().then((meeting) => !meeting.refusal, () => false)));
  location.reload();
}
