/** Names the compilers whose jars can run. It depends on nothing, so every package may ask. */
package baton.steps.release;
