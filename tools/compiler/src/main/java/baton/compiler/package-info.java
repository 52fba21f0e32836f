/**
 * Turns an application into a jar of steps. {@link baton.compiler.Compiler} lists the stages.
 *
 * <p>The compiler reads class files with ASM, so {@code javac} owns the language. It ends by
 * running the static initialisers. If that shows a class that is loaded by name, or one that cannot
 * be initialised, it starts again with that knowledge.
 */
package baton.compiler;
