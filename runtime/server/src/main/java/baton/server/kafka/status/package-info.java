/**
 * What a log node reports about itself, and the small protocol by which others ask for it, or for
 * records to mend a file with.
 */
package baton.server.kafka.status;
