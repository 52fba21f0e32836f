/**
 * Stand-ins for the JDK's collections. The compiler renames the JDK's classes to these, which have
 * the same simple names and the same methods, and whose changes are journalled.
 *
 * <p>What they do, down to the order of iteration and of calls to the application's comparators and
 * {@code equals} methods, depends only on what they hold. So a collection that was decoded or
 * rewound behaves like one that never was. Undoing and decoding run no application code. All lists,
 * queues and sorted maps keep their elements in a {@link baton.steps.util.Sequence}.
 */
package baton.steps.util;
