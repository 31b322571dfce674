// Plays from a server by WHEP while the agent, or the core in this page, is unavailable.

import { formatError, RequestError } from "./api.js";

const checkIntervalMs = 200;
// An attendee that is joining or changing its server normally needs less. The jitter spreads a whole region's requests.
const minJoinTimeoutMs = 8000;
const joinTimeoutJitterMs = 4000;
// A primary that works again has this time to connect and to get a key frame, while the backup plays on.
const handoverTimeoutMs = 8000;

/**
 * Returns 2 if source shows a picture, 1 if it is only connected, and otherwise 0.
 * @param {import("./attendee_view.js").Source} source
 */
function rankPlayback({ player }) {
  return player.isConnected ? 1 + Number(player.getSources().pictures[0] !== undefined) : 0;
}

/** Returns the backupTime of a source that has just started to look for a server. */
export function getBackupTime() {
  return performance.now() + minJoinTimeoutMs + Math.random() * joinTimeoutJitterMs;
}

/**
 * Watches until the meeting ends, and throws if the viewer is refused for good. The backup runs from primary.backupTime,
 * which is Infinity while primary works, and -Infinity once it has failed for good.
 * @param {import("./attendee_view.js").AttendeeView} view
 * @param {import("./attendee_view.js").Source} primary
 * @param {() => import("./whep_source.js").ServerSource} [createBackup]
 */
export async function watchMeeting(view, primary, createBackup) {
  const controller = new AbortController();
  /** @type {import("./whep_source.js").ServerSource | undefined} */
  let backup;
  /** @type {AbortController | undefined} Exists while the backup runs. */
  let backupController;
  let timer = 0;
  let handoverDeadline = 0;
  view.selectSource(primary);
  try {
    await new Promise((resolve, reject) => {
      const startBackup = (/** @type {import("./whep_source.js").ServerSource} */ source) => {
        const { signal } = (backupController = new AbortController());
        source.meeting = undefined;
        source.watch(signal).catch((error) => {
          // A browser without WebRTC may still play from primary later.
          if (primary.backupTime === -Infinity || (error instanceof RequestError && error.status !== 422)) reject(error);
          else source.interruption = formatError(error);
        });
      };
      timer = setInterval(() => {
        // A backup plays live, and a rewind waits for its servers instead.
        if (performance.now() < primary.backupTime || !createBackup || primary.rewind?.is_active) {
          if (!backup || performance.now() > handoverDeadline || rankPlayback(primary) >= rankPlayback(backup)) {
            backupController?.abort();
            backupController = undefined;
          }
        } else {
          handoverDeadline = performance.now() + handoverTimeoutMs;
          backup ??= createBackup();
          backup.reason = primary.backupReason;
          if (!backupController) startBackup(backup);
        }
        const source = backupController && backup && (backup.meeting || !primary.interruption) ? backup : primary;
        view.selectSource(source);
        if (source.meeting?.phase === "ended") resolve(undefined);
      }, checkIntervalMs);
      primary.watch(controller.signal).catch(reject);
    });
  } catch (error) {
    view.close();
    throw error;
  } finally {
    clearInterval(timer);
    controller.abort();
    backupController?.abort();
  }
}
