// Reads and joins Opus packets (RFC 6716, section 3).

const maxPacketDurationMs = 120;
const maxFrameBytes = 1275;
// A frame's length takes two bytes from this value on.
const minLongLength = 252;
const codeMask = 3;
const variableRateFlag = 0x80;

/**
 * Returns the duration of each frame of a packet.
 * @param {number} toc The packet's first byte.
 */
export function getFrameDurationMs(toc) {
  const config = toc >> 3;
  if (config < 12) return [10, 20, 40, 60][config & 3];
  return config < 16 ? [10, 20][config & 1] : [2.5, 5, 10, 20][config & 3];
}

/** @param {Uint8Array} packet */
export function getPacketDurationMs(packet) {
  return getFrameDurationMs(packet[0]) * [1, 2, 2, packet[1] & 0x3f][packet[0] & codeMask];
}

/**
 * Returns how many of the first packets joinPackets accepts, which is at least 1.
 * @param {Uint8Array[]} packets
 */
export function countJoinablePackets(packets) {
  const [toc] = packets[0];
  if (toc & codeMask) return 1;
  const endIndex = packets.findIndex((packet, index) => packet[0] !== toc || packet.length - 1 > maxFrameBytes || (index + 1) * getFrameDurationMs(toc) > maxPacketDurationMs);
  return endIndex < 0 ? packets.length : Math.max(endIndex, 1);
}

/**
 * Returns one packet with the frames of packets. It decodes to the same samples.
 * @param {Uint8Array[]} packets
 */
export function joinPackets(packets) {
  if (packets.length === 1) return packets[0];
  const frames = packets.map((packet) => packet.subarray(1));
  const lengths = frames.slice(0, -1).flatMap(({ length }) => (length < minLongLength ? [length] : [minLongLength + (length & 3), (length - minLongLength) >> 2]));
  return Uint8Array.of(packets[0][0] | codeMask, variableRateFlag | frames.length, ...lengths, ...frames.flatMap((frame) => [...frame]));
}
