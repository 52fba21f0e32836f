/** Works out what the rest of a method still needs at each instruction. */
package baton.compiler.liveness;
