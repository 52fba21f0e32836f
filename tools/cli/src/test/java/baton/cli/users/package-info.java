/** Uses Baton as people do: through its commands, its documents, its client and a browser. */
package baton.cli.users;
