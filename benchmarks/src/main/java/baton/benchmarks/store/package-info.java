/** The ways of using RocksDB that were compared; journal/state-store.md has the results. */
package baton.benchmarks.store;
