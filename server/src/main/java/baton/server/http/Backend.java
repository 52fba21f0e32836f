package baton.server.http;

import baton.steps.Program;
import baton.steps.calls.Catalogue;
import java.util.List;

/** What the HTTP API needs from its worker. Network threads call it, so nothing here may block. */
public interface Backend {
  /** The deployed application, or null until it is known. */
  Program program();

  /** The workflows that deploys have replaced while this worker ran, the latest first. */
  List<Catalogue> earlierCatalogues();

  /** Whether transactions are being served. */
  boolean isReady();

  /** False if a parcel would be refused now, and so is not worth parsing. */
  boolean hasRoom();

  /** Takes all of the parcel, or returns false and takes none of it. */
  boolean submit(Parcel parcel);

  Admin admin();
}
