// Package daemon runs the state machines as processes: it connects a configuration, the drivers of
// package transport and the HTTP handlers, and orders start-up and shutdown.
//
// A server is opened with OpenServer and then served with Server.Serve. An agent first turns its link
// into a Participant with ResolveParticipant, and then calls StartAttendee or StartSpeaker.
package daemon
