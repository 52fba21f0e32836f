/** Takes the webhooks that providers post, whose signatures stand for a token. */
package baton.server.http.webhooks;
