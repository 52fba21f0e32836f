/** Reads, checks and changes a worker's settings by name, and says which must agree. */
package baton.engine.settings;
