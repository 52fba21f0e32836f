/** What the programs behind {@code bin/baton} share: flags, error messages and log output. */
package baton.command;
