/** Repeats reads for the clients that watch them, and sends each new result as an event. */
package baton.server.http.watch;
