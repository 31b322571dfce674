// Package daemon runs the state machines as processes: it connects a configuration, the drivers of
// package transport and the HTTP handlers, and orders start-up and shutdown.
//
// RunServer runs a server, with its rehearsals. A caller that needs the Server itself uses OpenServer and
// Server.Serve. An agent first turns its link into a Participant with ResolveParticipant, and then calls
// StartAttendee or StartSpeaker.
package daemon
