/** Kestrel Tickets: buyers, wallets, events and seats. Start at {@code Checkout}. */
package kestrel;
