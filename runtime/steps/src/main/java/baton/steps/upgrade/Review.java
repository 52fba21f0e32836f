package baton.steps.upgrade;

import java.util.List;

/**
 * What a deploy would do.
 *
 * @param changes to workflows and stored data, each a sentence
 * @param obstacles why it must not happen, each a sentence; empty if it may
 * @param code what to log: the given jar, and all that it must know of earlier versions
 * @param dropped what the state must still be searched for
 */
public record Review(
    List<String> changes, List<String> obstacles, byte[] code, DroppedKinds dropped) {}
