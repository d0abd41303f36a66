"""Tells the Rust client whom the caller trusts for ``https``."""

import os
import ssl

Authorities = ssl.SSLContext | str | os.PathLike[str]

_REMEDY = "give tls= the path of a PEM file with the authorities or the servers' certificates"


def authority_settings(tls: Authorities | None) -> dict[str, object]:
    if tls is None:
        return {}
    if not isinstance(tls, ssl.SSLContext):
        return {"authorities": os.fspath(tls)}
    if not tls.check_hostname:
        raise ValueError(f"certificates and their names are always checked; {_REMEDY}")
    try:
        certificates = tls.get_ca_certs(binary_form=True)
    except NotImplementedError:
        certificates = []
    # To fall back on the system's authorities would trust more than the caller does.
    if not certificates:
        raise ValueError(f"the context lists no authority; {_REMEDY}, or None for the system's")
    return {"authority_certificates": [certificate.hex() for certificate in certificates]}
