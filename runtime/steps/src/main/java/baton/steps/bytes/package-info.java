/** Writes and reads the numbers, strings and bytes that every message and record is made of. */
package baton.steps.bytes;
