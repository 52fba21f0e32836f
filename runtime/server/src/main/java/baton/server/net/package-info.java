/**
 * Carries checksummed peer messages between workers. Two workers share one connection, made when it
 * is first needed. Peer messages keep their order, and are lost if the connection breaks.
 */
package baton.server.net;
