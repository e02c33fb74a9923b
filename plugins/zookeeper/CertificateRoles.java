package driftwood;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;

/** Reads the roles in a certificate, as crates/tls/src/role.rs writes them. */
public final class CertificateRoles {
    private static final String DOMAIN = ".driftwood.invalid";

    private CertificateRoles() {}

    /** Refuses a certificate that is not good for a metadata node. */
    public static void checkMetadata(X509Certificate certificate) throws CertificateException {
        if (!has(certificate, "metadata")) {
            throw new CertificateException(
                    "the peer's certificate is for " + String.join(", ", named(certificate)) + ", and not for metadata");
        }
    }

    /** A certificate that names no role has them all. */
    static boolean has(X509Certificate certificate, String role) throws CertificateException {
        List<String> roles = named(certificate);
        return roles.isEmpty() || roles.contains(role);
    }

    private static List<String> named(X509Certificate certificate) throws CertificateException {
        return Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of())
                .stream()
                .map(name -> String.valueOf(name.get(1)))
                .filter(name -> name.endsWith(DOMAIN))
                .map(name -> name.substring(0, name.length() - DOMAIN.length()))
                .toList();
    }
}
