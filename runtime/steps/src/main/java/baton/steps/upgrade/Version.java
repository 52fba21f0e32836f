package baton.steps.upgrade;

import baton.abi.codec.CodecTable;

/** All that a review knows of one version of an application. */
public record Version(
    CodecTable codecs, SortOrderDigests orders, StoredCode code, DeployHistory history) {}
