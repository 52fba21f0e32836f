/** Advice to Linux about memory. Any other system, or any refusal, changes only the speed. */
package baton.server.memory;
