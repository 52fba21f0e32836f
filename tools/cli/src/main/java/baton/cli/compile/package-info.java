/**
 * {@code baton compile} and {@code baton explain}, and the compiled jar that the other commands
 * use.
 */
package baton.cli.compile;
