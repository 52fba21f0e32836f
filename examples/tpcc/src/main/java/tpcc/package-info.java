/** TPC-C's new-order and payment, written with entities. */
package tpcc;
