/** One request and its response: the memory that it holds, its refusal, and the JSON of a reply. */
package baton.server.http.exchange;
