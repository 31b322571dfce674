// A video with a name label.

import { createElement, getInitials } from "./dom.js";
import { translate } from "./messages.js";

export class Tile {
  video = createElement("video", "");
  #initials = createElement("span", "tile-initials");
  #label = createElement("figcaption", "tile-label");
  element = createElement("figure", "tile", this.#initials, this.video, this.#label);

  constructor() {
    this.#initials.ariaHidden = "true";
    this.#label.dir = "auto";
    this.video.disablePictureInPicture = true;
    this.show("", false, false);
  }

  /**
   * @param {string} name The tile is hidden if name is empty.
   * @param {boolean} hasPicture Without a picture the tile shows initials.
   * @param {boolean} isTalking
   */
  show(name, hasPicture, isTalking) {
    if (this.#label.textContent !== name) {
      this.#label.textContent = name;
      this.#initials.textContent = getInitials(name);
    }
    this.element.hidden = name === "";
    this.element.classList.toggle("has-picture", hasPicture);
    this.element.classList.toggle("is-talking", isTalking);
  }
}

/**
 * @param {Record<string, string> | null | undefined} speakerNames
 * @param {number | undefined} speakerID
 */
export function getSpeakerName(speakerNames, speakerID) {
  return speakerID ? (speakerNames?.[speakerID] ?? translate("speaker_number", { id: String(speakerID) })) : "";
}

/**
 * Returns the index of the thumbnail with the newest picture of each speaker.
 * @param {(import("./player.js").Picture | undefined)[]} pictures The first is the main picture.
 */
export function findThumbnailIndexes(pictures) {
  const thumbnails = pictures.flatMap((picture, index) => (picture && index > 0 ? { ...picture, index } : []));
  return new Map(thumbnails.sort((left, right) => right.ageMs - left.ageMs).map(({ speakerID, index }) => [speakerID, index]));
}
