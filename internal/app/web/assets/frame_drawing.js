// Draws video frames, on the main thread or in a worker.

/**
 * Gives the canvas of context the size and the picture of frame, and closes frame.
 * @param {CanvasRenderingContext2D | OffscreenCanvasRenderingContext2D | null} context
 * @param {VideoFrame} frame
 */
export function drawFrame(context, frame) {
  if (context && (context.canvas.width !== frame.displayWidth || context.canvas.height !== frame.displayHeight)) {
    Object.assign(context.canvas, { width: frame.displayWidth, height: frame.displayHeight });
  }
  context?.drawImage(frame, 0, 0);
  frame.close();
}
