// The picture size that suits a meeting's bit rate.

// From this rate of main video on, in bit/s, a camera or a file has 1080p instead of 720p.
const minFullHDBitrate = 2_400_000;

/** @param {number} mainBitrate */
export const getCameraHeight = (mainBitrate) => (mainBitrate >= minFullHDBitrate ? 1080 : 720);
