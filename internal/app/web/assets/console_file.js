// The console's button that lets a producer play a video file, on a speaker page of their own.

import { callServer, runCommand } from "./console_api.js";
import { bindButton } from "./dom.js";

export function bindFileButton() {
  bindButton("play-file", () => runCommand(async () => {
    const { server_url: serverURL, token } = await (await callServer("POST", "file-speaker", {})).json();
    // Without noopener, the new tab would inherit the producer's link from this one's storage.
    open(`${serverURL}/speaker#${new URLSearchParams({ token, file_only: "true" })}`, "_blank", "noopener");
  }));
}
