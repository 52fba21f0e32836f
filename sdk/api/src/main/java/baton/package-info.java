/**
 * All that an application imports. The code here is also its plain sequential meaning: the same
 * classes run uncompiled in a unit test, with their entities in a {@link baton.World}.
 */
package baton;
