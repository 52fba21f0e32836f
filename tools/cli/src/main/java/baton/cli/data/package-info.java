/** The commands that read or fill a log themselves, and need no worker. */
package baton.cli.data;
