// The attendee's page in a frame of another site. An identity provider refuses to be framed, and a frame may have no cookies,
// so the sign-in runs in a pop-up, which hands its token to the frame.

import { linkParameters, token } from "./api.js";
import { getElement, setVisible } from "./dom.js";
import { pageLanguage } from "./messages.js";

export const isFramed = window !== top;

/**
 * Makes the sign-in links name the meeting of this page's query. In a frame, the attendee's opens a pop-up and the others a tab.
 * @param {string[]} pageOrigins Those at which a sign-in can end.
 */
export function bindSignInLinks(pageOrigins) {
  const meeting = new URLSearchParams(location.search).get("meeting");
  const links = [...getElement("sign-in", HTMLElement).querySelectorAll("a")];
  for (const link of links) {
    if (meeting) link.search += `&${new URLSearchParams({ meeting })}`;
    if (isFramed) link.target = "_blank";
  }
  if (!isFramed) return;
  /** @type {Window | null} */
  let popup = null;
  links[0].addEventListener("click", (event) => {
    popup = open(`${links[0].href}&popup&language=${pageLanguage}`, "_blank", "popup,width=520,height=680");
    if (popup) event.preventDefault();
  });
  addEventListener("message", ({ source, origin, data }) => {
    if (!popup || source !== popup || !pageOrigins.includes(origin) || typeof data?.token !== "string") return;
    popup.close();
    location.replace(`${location.pathname}${location.search}#${new URLSearchParams({ token: data.token })}`);
  });
}

/** Whether this page ends a sign-in that a frame has started. Without an opener, which some providers cut, it shows the meeting itself. */
export const isSignInPopup = linkParameters.has("popup") && opener !== null;

/** @param {string[]} pageOrigins Only an opener at one of these gets the token. */
export function sendTokenToOpener(pageOrigins) {
  for (const origin of new Set(pageOrigins)) opener?.postMessage({ token }, origin);
}

/**
 * Opens a page that may not be framed. A frame shows a link instead, since only a click can open a tab.
 * @param {string} url
 * @param {(url: string) => void} navigate
 */
export function openUnframedPage(url, navigate) {
  if (!isFramed) return navigate(url);
  const muteButton = getElement("mute", HTMLButtonElement);
  // The frame would echo a guest.
  Object.assign(getElement("unframed-link", HTMLAnchorElement), { href: url, onclick: () => void (muteButton.ariaPressed === "true" || muteButton.click()) });
  setVisible("unframed-area", true);
  getElement("unframed-link", HTMLElement).focus();
}
