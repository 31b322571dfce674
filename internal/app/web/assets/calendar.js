// Lets the holder of a link that is opened early save its meeting as a calendar file.

import { formatError, sendRequest } from "./api.js";
import { bindButton, createElement, setText, setVisible } from "./dom.js";

async function saveCalendarFile() {
  const url = URL.createObjectURL(await (await sendRequest("/api/invitation.ics")).blob());
  Object.assign(createElement("a", ""), { href: url, download: `${document.title}.ics` }).click();
}

export function bindCalendarButton() {
  bindButton("save-calendar", () => saveCalendarFile().then(() => setText("calendar-status", ""), (error) => setText("calendar-status", formatError(error))));
}

/** @param {string} [startTime] Without a future one, the button is hidden. */
export function offerCalendarFile(startTime = "") {
  setVisible("calendar", Date.parse(startTime) > Date.now());
}
