package baton.server.rehearsal;

import baton.server.http.HttpSettings;
import baton.server.net.PeerTls;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * How a worker rehearses. The scratch workers encrypt what the real one does, since a cipher that
 * has not been compiled is many times slower.
 *
 * @param folder for the rehearsal alone, which deletes it
 * @param longest after which no further round begins. Zero turns rehearsals off.
 */
public record RehearsalSettings(
    Path folder,
    SampleRequests samples,
    Duration longest,
    Optional<PeerTls> peerTls,
    Optional<HttpSettings.Tls> httpTls) {}
