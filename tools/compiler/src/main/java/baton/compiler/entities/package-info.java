/**
 * Puts a gate before every way into an entity. A gate calls the entity directly if it is on this
 * worker, and otherwise suspends.
 */
package baton.compiler.entities;
