/** Turns an application into a jar of steps. {@link baton.compiler.Compiler} lists the stages. */
package baton.compiler;
