/**
 * Turns values into bytes and back, for messages and for stored state. The compiler generates the
 * code for each of the application's classes. Decoding never runs application code.
 *
 * <p>A value is a tag and then its body. In a message the tag of an application's class is its
 * number in the {@link baton.abi.codec.CodecTable}. In stored state it is its number in the {@link
 * baton.abi.codec.TypeDictionary}, which later versions of the application take over.
 */
package baton.abi.codec;
