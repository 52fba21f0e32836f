/** What compiling costs, with no engine around it: time, message sizes and undo, on Kestrel. */
package baton.benchmarks.compiler;
