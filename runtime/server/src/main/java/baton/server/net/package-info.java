/**
 * Carries checksummed frames between workers. Two workers share one connection, made when it is
 * first needed. Frames keep their order, and are lost if the connection breaks.
 */
package baton.server.net;
