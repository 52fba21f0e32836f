/**
 * A compiled jar, which the compiler writes and the runner loads: its table of contents, its class
 * loader, and the check that all of it links.
 */
package baton.abi.jar;
