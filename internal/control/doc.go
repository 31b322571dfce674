// Package control holds the meeting state that producers change and servers gossip.
//
// The state is a grow-only set of entries. Every server applies them in the order of a hybrid
// logical clock, so servers with the same set have the same Snapshot, and the set is also the audit
// log. Two servers compare a digest of their sets, then the digests of 64 buckets, and send each
// other the entries of the buckets that differ.
//
// The owner of a Replica:
//
//  1. Admits nobody until IsLoaded is true and its digest has matched another server's.
//  2. Sends the message that ApplyAction returns to every other server.
//  3. Sends GetBucketsMessage to a server whose digest differs, and passes every received message to
//     HandleMessage.
package control
