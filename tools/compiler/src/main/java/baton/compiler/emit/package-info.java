/** Writes the steps, their frame classes and the jar. */
package baton.compiler.emit;
