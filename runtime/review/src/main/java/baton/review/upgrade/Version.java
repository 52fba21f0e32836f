package baton.review.upgrade;

import baton.abi.codec.CodecTable;
import baton.steps.program.DeployHistory;
import java.util.List;
import java.util.Set;

/**
 * All that a review knows of one version of an application.
 *
 * @param escapedHashes the classes that earlier reviews have handed on, for {@link HashChanges}
 */
public record Version(
    CodecTable codecs,
    StoredCode code,
    DeployHistory history,
    CodeGraph graph,
    CollectionComparators comparators,
    Set<String> escapedHashes,
    List<IndexUse> indexUses,
    KotlinClasses kotlin,
    Literals literals,
    FieldUses fieldUses,
    StoredSchema schema,
    List<DeclaredMigration> migrations) {}
