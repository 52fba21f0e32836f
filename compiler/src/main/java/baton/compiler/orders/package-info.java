/**
 * Finds what decides the order of each sorted collection that may be stored. The jar carries that,
 * so that a deploy which would change an order can be refused.
 */
package baton.compiler.orders;
