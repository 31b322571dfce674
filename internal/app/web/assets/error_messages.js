// Turns the English messages of servers, the core and browsers into sentences in the page's language.

import { pageLanguage, translate } from "./messages.js";

/** @typedef {[RegExp, import("./messages.js").MessageKey][]} PatternTable */

/** @type {PatternTable} What users are told in every language instead of a technical message. */
const explanations = [
  [/token is for (the )?meeting/, "error_other_meeting"],
  [/token has expired/, "error_expired"],
  [/token (is malformed|is truncated|is \d+ bytes|signature is invalid)/, "error_invalid_link"],
  [/^(Failed to fetch|NetworkError|Load failed|signal timed out|The operation timed out)/, "error_network"],
];

/** @type {[string[], import("./messages.js").MessageKey][]} Parts of messages that an English page shows as they are. A test finds each in the source. */
const refusals = [
  [["a producer has removed"], "error_removed"],
  [["” has ended", "the meeting has ended"], "ended"],
  [["has been canceled", "the meeting was deleted"], "error_canceled"],
  [["the server is busy", "egress budget", "link is congested"], "busy"],
  [["server is starting", "server is stopping", "server is cut off", "the server was paused", "did not save this within", "still being copied"], "error_unavailable"],
  [["the server does not answer", "no server of region", "the event stream ended", "the response status is"], "server_silent"],
  [["too many other windows"], "error_window_count"],
  [["another meeting link has been opened"], "error_other_link"],
  [["were sent, expected at most"], "error_rate"],
  [["not taking questions", "questions, which is the limit"], "questions_closed"],
  [["voting has closed"], "poll_closed"],
  [["does not support H.264", "cannot play the replay"], "error_codec"],
  [["the media connection"], "error_media_path"],
  [["has no replay"], "error_no_replay"],
  [["replays are paused"], "error_replay_paused"],
  [["open the personal link"], "no_link_detail"],
];

/**
 * Returns message as a sentence. One that no table has stays in English, after a translated introduction.
 * @param {string} message
 */
export function translateError(message) {
  const explanation = explanations.find(([pattern]) => pattern.test(message));
  if (explanation) return translate(explanation[1]);
  const sentence = endSentence(message.charAt(0).toUpperCase() + message.slice(1));
  if (!message || pageLanguage === "en") return sentence;
  const refusal = refusals.find(([parts]) => parts.some((part) => message.includes(part)));
  return refusal ? endSentence(translate(refusal[1]), pageLanguage) : translate("error_other", { detail: sentence });
}

/** @param {string} text */
function endSentence(text, language = "en") {
  const period = { ja: "。", zh: "。", hi: "।" }[language] ?? ".";
  return text === "" || text.endsWith(period) ? text : text + period;
}
