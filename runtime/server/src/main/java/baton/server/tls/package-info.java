/**
 * Reads, checks and renews certificates, and bounds the time that strangers can make a network
 * thread spend on TLS handshakes.
 */
package baton.server.tls;
