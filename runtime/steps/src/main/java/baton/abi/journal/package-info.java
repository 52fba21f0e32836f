/**
 * The undo log. Compiled code calls a barrier before every write, which records the old value in
 * the {@link baton.abi.journal.Journal}, and refuses to change a frozen object. So undoing a
 * transaction takes time in proportion to what it changed, and not to the size of the entities.
 * {@link baton.abi.journal.MarkWord} is the state of each object that the barriers test.
 */
package baton.abi.journal;
