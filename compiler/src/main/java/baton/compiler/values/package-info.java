/**
 * The passes for state and values: barriers for undo, stand-ins for the JDK's mutable classes,
 * codecs, and proofs that an argument may move. {@link baton.compiler.values.ValuePasses} has their
 * order.
 */
package baton.compiler.values;
