/** Shows the splits to a developer, as text and as diagrams. */
package baton.compiler.explain;
