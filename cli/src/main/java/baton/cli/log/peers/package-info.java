/** What log nodes tell each other, and when that lets a starting one vote. */
package baton.cli.log.peers;
