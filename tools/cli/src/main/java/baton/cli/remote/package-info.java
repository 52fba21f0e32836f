/** The commands that talk to a running cluster over HTTP. */
package baton.cli.remote;
