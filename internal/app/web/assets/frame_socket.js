// Continues a WHIP session on the agent's frame socket after its UDP path has ended with the network.

import { token } from "./api.js";

export const hasEncodedTransform = "RTCRtpScriptTransform" in window;

export class FrameSocket {
  #worker = new Worker("/assets/frame_socket_worker.js", { type: "module" });

  /** @param {RTCRtpSender[]} senders Their frames are kept from now on. */
  constructor(senders) {
    for (const sender of senders) sender.transform = new RTCRtpScriptTransform(this.#worker, sender.getParameters().encodings.flatMap(({ rid }) => rid ?? []));
  }

  /**
   * Sends the kept frames and all further ones, and returns when the socket or the video has ended.
   * @param {string} sessionURL
   */
  continueSession(sessionURL) {
    this.#worker.postMessage({ url: `${sessionURL.replace(/^http/, "ws")}/frames`, token });
    return new Promise((resolve) => Object.assign(this.#worker, { onmessage: resolve, onerror: resolve }));
  }

  close() {
    this.#worker.terminate();
  }
}
