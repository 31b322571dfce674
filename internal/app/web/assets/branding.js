// Shows a meeting's logo, color and waiting image.

import { getElement } from "./dom.js";

/** @typedef {{color?: string, logo_path?: string, waiting_image_path?: string}} Branding */

// Above this relative luminance, black text has more contrast than white. The better of the two is at least 4.58:1.
const maxLuminanceForWhiteText = 0.179;

/**
 * Returns the relative luminance of WCAG 2.
 * @param {string} color #rgb or #rrggbb.
 */
function getLuminance(color) {
  const channels = color.length === 4 ? [...color.slice(1)].map((digit) => digit + digit) : (color.match(/\w\w/g) ?? []);
  const [red, green, blue] = channels.map((digits) => parseInt(digits, 16) / 255).map((value) => (value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4));
  return 0.2126 * red + 0.7152 * green + 0.0722 * blue;
}

/**
 * Puts the image at url in place of the element with id, or else at the top of the slate, once it has loaded. So a failed download changes nothing.
 * @param {string} url
 * @param {string} id
 */
function loadImage(url, id) {
  const image = Object.assign(new Image(), { id, className: "is-branded", alt: "", fetchPriority: "low", src: url });
  image.decode().then(() => {
    const previous = document.getElementById(id);
    if (previous) previous.replaceWith(image);
    else getElement("slate", HTMLElement).prepend(image);
  }, () => {});
}

/**
 * @param {Branding} [branding]
 * @param {string} [serverURL] The origin of the images, if it is not this page's.
 */
export function showBranding({ color, logo_path: logoPath, waiting_image_path: waitingImagePath } = {}, serverURL = "") {
  if (color) {
    const { style } = document.documentElement;
    style.setProperty("--accent", color);
    style.setProperty("--on-accent", getLuminance(color) > maxLuminanceForWhiteText ? "#000" : "#fff");
    style.setProperty("--slate-glow", `color-mix(in srgb, ${color} 14%, var(--surface))`); // Muted text keeps 4.5:1 even with white.
  }
  if (logoPath) loadImage(serverURL + logoPath, "logo");
  if (waitingImagePath) loadImage(serverURL + waitingImagePath, "waiting-image");
}
