/**
 * Turns each {@code run()} that waits into a plain method that returns at a wait, and is called
 * again to go on from there. It works on the classes as javac wrote them, so every later stage
 * checks and splits the result as if the user had written it.
 */
package baton.compiler.runs;
