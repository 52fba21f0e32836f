/**
 * Stand-ins for the JDK's collections. The compiler renames the JDK's classes to these, which have
 * the same simple names and the same methods, and whose changes go into the undo log.
 *
 * <p>What they do, down to the order of iteration and of calls to the application's comparators and
 * {@code equals} methods, depends only on what they hold. So a collection that was decoded or
 * rewound behaves like one that never was. Undoing and decoding run no application code.
 *
 * <p>They share one package so that their inner operations are out of sight of an application's
 * subclass. Nearly all rest on one of three classes:
 *
 * <ul>
 *   <li>{@link baton.abi.util.Sequence}, an array that can be undone, holds every list and queue,
 *       and the entries of sorted and enum maps. {@code TrackedList} makes a whole {@code List} of
 *       it.
 *   <li>{@code HashTable} holds the entries of hash maps. {@code TrackedMap} makes a whole {@code
 *       Map} of either kind.
 *   <li>{@link baton.abi.util.MapView} is every set, and every view of a map.
 * </ul>
 */
package baton.abi.util;
