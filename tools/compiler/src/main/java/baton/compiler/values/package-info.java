/**
 * Prepares for objects that pass between entities: which arguments may move, which records need no
 * identity, and what {@code ==} says of a copy.
 */
package baton.compiler.values;
