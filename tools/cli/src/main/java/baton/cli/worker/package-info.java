/**
 * {@code baton worker} and {@code baton dev}: they put a worker together from their flags, and
 * serve.
 */
package baton.cli.worker;
