/**
 * Replacements for single methods of the JDK: those that make collections or functions, and those
 * whose answers would differ between workers. The compiler redirects calls to them.
 */
package baton.abi.jdk;
