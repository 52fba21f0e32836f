/**
 * {@code baton interfaces}: times every command, route and client on a small input and on one ten
 * times larger, and checks their answers. Its application is {@code benchmarks/interfaces/app}.
 */
package baton.benchmarks.interfaces;
