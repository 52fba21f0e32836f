/**
 * Finds what decides the order of each sorted collection that may be stored, and the code of each
 * lambda. The jar carries both, so that a deploy which would change them can be refused.
 */
package baton.compiler.orders;
