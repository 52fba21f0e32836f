/**
 * Calls workflows from Java. Make a {@link baton.client.Call} and give it to a {@link
 * baton.client.BatonClient}, which batches, retries and fails over.
 */
package baton.client;
