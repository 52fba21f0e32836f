/**
 * Refuses statics that requests change, and static initialisers whose result depends on when they
 * run.
 */
package baton.compiler.check.statics;
