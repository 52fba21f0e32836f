/**
 * Compile errors: collected from every stage, and printed with the line, the reason and the fix.
 */
package baton.compiler.diagnostics;
