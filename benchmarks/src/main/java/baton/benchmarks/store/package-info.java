/** What storage costs a sale, without the rest of a worker. {@code benchmarks/store.sh} runs it. */
package baton.benchmarks.store;
