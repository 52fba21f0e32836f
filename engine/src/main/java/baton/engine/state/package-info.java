/** Where settled state lives: its keys, its partitions, and the changes above the last snapshot. */
package baton.engine.state;
