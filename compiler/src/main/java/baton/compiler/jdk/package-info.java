/**
 * Swaps the JDK's mutable classes, and its methods whose answers could vary between workers, for
 * those of {@code baton.steps.util} and {@code baton.steps.jdk}.
 */
package baton.compiler.jdk;
