/**
 * Swaps the JDK's mutable classes, and its methods whose answers could vary between workers, for
 * those of {@code baton.abi.util} and {@code baton.abi.jdk}.
 */
package baton.compiler.jdk;
