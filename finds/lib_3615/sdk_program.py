"""Builds and drives quota_client with the Go SDK of KIWARA_CHECKOUT, or with its TypeScript SDK after --typescript."""
import json
import os
import shutil
import subprocess
import sys

from network import LIBRARY_DIRECTORY


def build_command(network):
    if "--typescript" in sys.argv[4:]:
        return network.build_typescript_program("quota_client")
    binary = network.directory / "quota_client"
    if not binary.exists():
        source = shutil.copy(LIBRARY_DIRECTORY / "quota_client.go.txt", network.directory / "quota_client.go")
        subprocess.run(["go", "build", "-pgo=off", "-o", binary, source], cwd=os.environ["KIWARA_CHECKOUT"], check=True)
    return [binary]


class SdkProgram:
    def __init__(self, network, name):
        self.process = network.processes[name] = subprocess.Popen(
            build_command(network), cwd=network.directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def send_command(self, command):
        self.process.stdin.write(command + "\n")

    def read_result(self):
        return json.loads(self.process.stdout.readline())

    def run_command(self, command):
        self.send_command(command)
        return self.read_result()
