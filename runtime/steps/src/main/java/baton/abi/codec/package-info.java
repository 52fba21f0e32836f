/**
 * Turns values into bytes and back, for messages and for stored state. The compiler generates the
 * code for each of the application's classes. Decoding never runs application code.
 *
 * <p>A value is a tag and then its body. In a message the tag of an application's class is its
 * number in the {@link baton.abi.codec.CodecTable}. In stored state it is its number in the {@link
 * baton.abi.codec.TypeDictionary}, which later versions of the application take over.
 *
 * <p>Each deploy hands the dictionary on in the logged jar. A migrated object behaves as it will
 * after its next encoding, and one that was stored without its identity stays known as such ({@code
 * LostIdentities}).
 */
package baton.abi.codec;
