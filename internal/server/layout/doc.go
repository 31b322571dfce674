// Package layout decides which speakers attendees see and hear.
//
// Unless one is pinned or shares a screen, the active speaker is the holder of the latest Claim. The server that forwards a speaker's audio
// issues a claim from the audio levels, and every server of every region merges it. Each region
// selects its own thumbnails: its servers apply the same rules to the same chunks, and copy the State
// of the longest-running sibling where their histories differ.
//
// A selection gives each channel a target stream. The channel goes on with its current stream until a
// key frame of the target arrives. A lower layer is the target while NoteShedding reports that a stream is shed upstream.
//
// The owner's duties:
//
//  1. Call SetControl before anything else, and after each change of the control state.
//  2. Call AddChunk with each live chunk of a speaker's latest epoch, once.
//  3. Call ClaimTurn after an audio chunk that this server forwards, and spread a new claim.
//  4. Call HandleTick regularly, and request a key frame for each of GetAwaitedStreams.
//  5. Exchange AppendState with the siblings, and pass the most senior one's to AdoptState.
package layout
