"""Places an order through `kiwara rest`, cancels what remains, and prints the order's events.

    KIWARA_REST_TOKEN=... python3 trade.py http://127.0.0.1:8780 ACME-USD 10 99.50
"""

import json
import os
import sys
import urllib.error
import urllib.request
from collections.abc import Iterator
from http.client import HTTPResponse
from typing import Any


def send_request(method: str, url: str, **fields: str) -> HTTPResponse:
    headers = {"Authorization": f"Bearer {os.environ['KIWARA_REST_TOKEN']}", "Content-Type": "application/json"}
    body = json.dumps(fields).encode() if fields else None
    try:
        response: HTTPResponse = urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method))
    except urllib.error.HTTPError as error:
        sys.exit(f"{method} {url} returned {error.code}: {error.read().decode()}")
    return response


def read_events(base_url: str, after_batch: int) -> Iterator[dict[str, Any]]:
    for line in send_request("GET", f"{base_url}/v1/events?after_batch={after_batch}"):
        if line.startswith(b"data: ["):
            yield from json.loads(line.removeprefix(b"data: "))


def main(base_url: str, symbol: str, quantity: str, price: str) -> None:
    order = json.load(send_request("POST", f"{base_url}/v1/orders", symbol=symbol, side="buy", quantity=quantity, price=price))
    print(f"order {order['order']} is {order['state']} in batch {order['batch']}, with {order['filled']} filled")
    if order["state"] != "open":
        return
    send_request("DELETE", f"{base_url}/v1/orders/{order['order']}")
    for event in read_events(base_url, order["batch"] - 1):
        if event["order"] == order["order"]:
            print(f"batch {event['batch']}: {event['type']}")
            if event["type"] == "order_closed":
                return


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    main(*sys.argv[1:])
