/**
 * Verifies the tokens of signed-in users. {@code IssuerKeys} follows the issuer's keys on a thread
 * of its own, so {@code TokenVerifier} never waits for the network.
 */
package baton.server.http.signin;
