/** Sends effects to their receivers over HTTP. {@code ReceiverTable} knows those. */
package baton.server.effects;
