/** Measures where requests wait. No decision depends on it. */
package baton.engine.waits;
