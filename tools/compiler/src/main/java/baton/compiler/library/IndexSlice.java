package baton.compiler.library;

import java.util.List;

/**
 * What a scan of an index has found.
 *
 * @param lastKey of the last value, or null if there is none
 * @param hasMore whether the last leaf has more of the range than the limit allowed
 * @param fence the key that parts the last leaf from the next in the scan's direction, or null if
 *     there is no next
 */
public record IndexSlice(List<Object> values, String lastKey, boolean hasMore, String fence) {}
