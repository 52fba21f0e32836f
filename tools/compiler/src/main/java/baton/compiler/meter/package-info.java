/**
 * Makes application code pay for its loops, its depth, its allocation and its calls into the JDK,
 * and keeps it from catching an abort. What it pays with is {@code baton.abi.charges}.
 */
package baton.compiler.meter;
