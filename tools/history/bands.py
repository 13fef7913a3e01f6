"""Fetches a preview from one coordinator's gateway, as the web page does."""

import base64
import http.client
import itertools
import json
import ssl
import urllib.error
import urllib.request

from tile_digests import digest_image

TIMEOUT_SECONDS = 10


def fetch_bands(url, job, farm):
    """Returns the image as `digest_image` would, or None if the gateway did not give all of it.

    `farm` is the content of a farm file if the farm has secrets, and None otherwise.
    """
    handlers, headers, image = [urllib.request.ProxyHandler({})], {}, None
    if farm:
        context = ssl.create_default_context(cadata=farm["ca"])
        handlers.append(urllib.request.HTTPSHandler(context=context))
        headers = {"Authorization": "Bearer " + farm["token"]}
    opener = urllib.request.build_opener(*handlers)
    for number in itertools.count():
        request = urllib.request.Request(f"{url}/v1/jobs/{job}/bands/{number}", headers=headers)
        try:
            with opener.open(request, timeout=TIMEOUT_SECONDS) as answer:
                band = digest_image(base64.b64decode(json.load(answer)["exr"]))
        except urllib.error.HTTPError as error:
            is_past_the_last = error.code == 400
            return image if is_past_the_last else None
        except (OSError, http.client.HTTPException):
            return None
        if "error" in band:
            return band
        if image:
            image["window"][3] = band["window"][3]
            image["tiles"] += band["tiles"]
        else:
            image = band
