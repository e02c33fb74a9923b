package driftwood;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;

/** Reads the roles in a certificate, as crates/tls/src/role.rs writes them. */
public final class MetadataRole {
    private static final String DOMAIN = ".driftwood.invalid";

    private MetadataRole() {}

    /** Refuses a certificate that is not good for a metadata node. One that names no role has them all. */
    public static void check(X509Certificate certificate) throws CertificateException {
        List<String> roles = Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of())
                .stream()
                .map(name -> String.valueOf(name.get(1)))
                .filter(name -> name.endsWith(DOMAIN))
                .map(name -> name.substring(0, name.length() - DOMAIN.length()))
                .toList();
        if (!roles.isEmpty() && !roles.contains("metadata")) {
            throw new CertificateException(
                    "the server's certificate is for " + String.join(", ", roles) + ", and not for metadata");
        }
    }
}
