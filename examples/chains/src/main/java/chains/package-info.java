/** Parcels that pass through six depots, where each needs the reply of the next. */
package chains;
