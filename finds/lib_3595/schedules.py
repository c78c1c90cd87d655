"""Helpers for `kiwara market schedule` that work on any day of the week."""
import json
import time
from datetime import datetime, timedelta, timezone

SATURDAY, MONDAY = 5, 0


def start_network(network):
    network.create_files(gateway_count=1)
    network.start_nodes()
    network.wait_until_ready()
    network.read_output("market", "update", "ACME-USD", "--calendar", 1, trader=0)


def submit_schedule(network, *arguments):
    """Schedule calendar 1, and return the settled (time, phase) pairs."""
    rows = json.loads(network.read_output("market", "schedule", 1, *arguments, "--json", trader=0))
    transitions = [(datetime.fromisoformat(row["time"].replace("Z", "+00:00")), row["phase"]) for row in rows]
    print(f"market schedule 1 {' '.join(map(str, arguments))}\n   ", ", ".join(f"{start:%a %d %H:%M:%S}={phase}" for start, phase in transitions[:24]))
    return transitions


def set_phase(network, phase):
    submit_schedule(network, f"+2s={phase}")
    time.sleep(3)


def get_phase_at(transitions, instant, initial_phase):
    return ([initial_phase] + [phase for start, phase in transitions if start <= instant])[-1]


def find_next_noon(weekday):
    """Return the noon in UTC of the first such weekday after today."""
    noon = datetime.now(timezone.utc).replace(hour=12, minute=0, second=0, microsecond=0)
    return noon + timedelta(days=(weekday - noon.weekday() - 1) % 7 + 1)
