/**
 * Adds to a compiled application the earlier versions of {@code run()} in which runs still wait. A
 * deploy calls it, since only the cluster knows those. It copies their code into the new class
 * files, and compiles those again.
 */
package baton.compiler.link;
