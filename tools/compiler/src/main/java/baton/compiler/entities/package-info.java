/**
 * Puts a gate before every way into an entity. A gate calls the entity directly if it is on this
 * worker, and otherwise suspends.
 *
 * <p>Where {@code this} is used as a value, it puts a <em>stub</em>: an instance of the entity's
 * class that has only its key.
 */
package baton.compiler.entities;
