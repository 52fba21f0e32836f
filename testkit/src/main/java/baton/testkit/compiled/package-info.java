/**
 * Runs a compiled program on make-believe workers in one thread, one transaction at a time. It is a
 * host as the engine is, but with no scheduler, and it checks what a runner promises its host.
 */
package baton.testkit.compiled;
