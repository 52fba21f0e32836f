"""The secret that a worker without tokens asks for on an admin route. The harness trusts whoever names its file."""
import json
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path


def authorization(url: str, seconds: float = 5) -> dict[str, str]:
    """The header for an admin route of that worker, until it restarts. Empty if it does not answer, or has no secret."""
    with suppress(OSError, ValueError, KeyError):
        try:
            urllib.request.urlopen(url + "/v1/admin/status", None, seconds).close()
        except urllib.error.HTTPError as refusal:
            return {"Authorization": "Bearer " + Path(json.load(refusal)["tokenFile"]).read_text().strip()}
    return {}
