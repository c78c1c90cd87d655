"""Forms and controls a Kiwara network of real processes on loopback, with the commands of docs/operations.md."""
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

EXIT_HOLDS, EXIT_BUG, EXIT_HARNESS_ERROR = 0, 1, 2
ACCOUNTS_PER_TRADER = 10
TRADER_COUNT = 4


class HarnessError(Exception):
    pass


def enter_mount_namespace():
    """Run this script again in a private mount namespace, so that its tmpfs mounts end with it."""
    if "KIWARA_HAS_MOUNT_NAMESPACE" not in os.environ:
        flags = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
        os.execvpe("unshare", ["unshare", *flags, sys.executable, *sys.argv], {**os.environ, "KIWARA_HAS_MOUNT_NAMESPACE": "1"})


def get_role(name):
    return name.rstrip("0123456789")


def wait_until(predicate, description, timeout_s=60):
    """Return the first truthy result of predicate(), or raise TimeoutError after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_s} s while waiting for {description}")
        time.sleep(0.1)
    return result


def poll_until(predicate, timeout_s):
    """Return the first truthy result of predicate(), or None after timeout_s."""
    try:
        return wait_until(predicate, "", timeout_s)
    except TimeoutError:
        return None


class Network:
    """Trader t owns the accounts from 10 * t. Trader 0 is the administrator. Traders 1 to 3 hold USD and ACME."""

    def __init__(self, binary, directory, first_port):
        self.binary, self.directory, self.first_port = os.path.abspath(binary), Path(directory).absolute(), first_port
        self.directory.mkdir(parents=True)
        self.processes, self.admin_ports, self.names, self.stores = {}, {}, [], []
        self.is_verbose = bool(os.environ.get("KIWARA_VERBOSE"))

    def list_nodes(self, *roles):
        return [name for name in self.names if not roles or get_role(name) in roles]

    def get_quorum(self):
        matcher_count = len(self.list_nodes("matcher"))
        return matcher_count - (matcher_count - 1) // 3

    def init_node(self, name, node_name=None):
        port = self.first_port + 2 * len(self.admin_ports)
        for required_port in (port, port + 1):
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind(("127.0.0.1", required_port))  # Raises OSError if another process listens there.
        self.admin_ports[name] = port + 1
        self.read_output("init", get_role(name), name, "--name", node_name or name, "--address", f"127.0.0.1:{port}", "--admin-listen", f"127.0.0.1:{port + 1}")
        self.names.append(name)

    def create_files(self, parameters=None, ledger_count=3, gateway_count=2, archive=None, store_count=2, reveal_mode="escrow", template=None, genesis_flags=(), matcher_count=7):
        for role, count in (("matcher", matcher_count), ("ledger", ledger_count), ("gateway", gateway_count)):
            for index in range(count):
                self.init_node(f"{role}{index}")
        traders = [{"key": self.read_output("key", "generate", f"trader{trader}.key").strip(), "account_count": ACCOUNTS_PER_TRADER} for trader in range(TRADER_COUNT)]
        (self.directory / "template.json").write_text(json.dumps({
            "parameters": parameters or {}, "administrator": 0, "fee_account": 1, "withholding_fee_asset": 0, "traders": traders,
            "assets": [{"symbol": "USD", "decimals": 2, "issuer_account": 0}, {"symbol": "ACME", "decimals": 0, "issuer_account": 0}],
            "instruments": [{"symbol": "ACME-USD", "base": 1, "quote": 0, "lot_units": 1, "tick_units": 1, "fee_rate_ppm": 1000}],
            "allocations": [{"first_account": ACCOUNTS_PER_TRADER, "account_count": TRADER_COUNT - 1, "account_stride": ACCOUNTS_PER_TRADER,
                             "first_asset": 0, "asset_count": 2, "amount": 100_000_000}], **(template or {})}))
        self.read_output("genesis", "create", "--name", "test", "--template", "template.json", "--reveal-mode", reveal_mode, *genesis_flags,
                         *(f"{name}/descriptor.json" for name in self.names))
        if archive is not None:
            self.stores = [str(self.directory / f"store{index}") for index in range(store_count)]
            for store in self.stores:
                os.mkdir(store)
            self.read_output("archive", "init", *self.stores, "--network", "network.json")
        for name in self.names:
            shutil.copy(self.directory / "genesis.json", self.directory / name)
            if archive is not None and get_role(name) != "gateway":
                self.update_config(name, archive={"stores": self.stores, **archive})

    def mount_tmpfs(self, name, size_mib):
        """Move the data directory of a stopped node to a file system of its own. It needs enter_mount_namespace."""
        data_directory = self.directory / name / "data"
        data_directory.mkdir(exist_ok=True)
        initial_directory = data_directory.rename(data_directory.with_name("initial"))
        data_directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=700", "tmpfs", data_directory], check=True)
        shutil.copytree(initial_directory, data_directory, dirs_exist_ok=True)

    def resize_tmpfs(self, name, size_kib):
        subprocess.run(["mount", "-o", f"remount,size={size_kib}k", self.directory / name / "data"], check=True)

    def get_disk_usage(self, name):
        return shutil.disk_usage(self.directory / name / "data")

    def update_config(self, name, **fields):
        path = self.directory / name / "config.json"
        path.write_text(json.dumps({**json.loads(path.read_text()), **fields}))

    def start_nodes(self, names=None):
        for name in self.names if names is None else names:
            with open(self.directory / f"{name}.log", "ab") as log_file:
                self.processes[name] = subprocess.Popen([self.binary, get_role(name), "--config", f"{name}/config.json"], cwd=self.directory,
                                                        env={**os.environ, "GOMAXPROCS": "2"}, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)

    def stop_nodes(self, names=None, signal_number=signal.SIGKILL):
        stopped = [self.processes.pop(name) for name in list(self.processes if names is None else names) if name in self.processes]
        for process in stopped:
            process.send_signal(signal_number)
        for process in stopped:
            process.wait()

    def wipe_nodes(self, names):
        for name in names:
            shutil.rmtree(self.directory / name / "data", ignore_errors=True)

    def back_up_nodes(self, names):
        """Copy each running node's data directory to NAME/backup while it is paused, as a file-system snapshot would."""
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for name in names:
            shutil.copytree(self.directory / name / "data", self.directory / name / "backup")
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)

    def restore_nodes(self, names):
        self.wipe_nodes(names)
        for name in names:
            os.rename(self.directory / name / "backup", self.directory / name / "data")

    def list_exited_nodes(self):
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def get_status(self, name):
        """Return the /status of the node, or an empty dictionary if it does not answer."""
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{self.admin_ports[name]}/status", timeout=3) as response:
                return json.load(response)
        except OSError:
            return {}

    def get_details(self, name):
        return self.get_status(name).get("details") or {}

    def get_settled_batch(self):
        return self.get_status("gateway0").get("batch", 0)

    def are_ready(self, names=None):
        return all(self.get_status(name).get("ready") for name in (self.processes if names is None else names))

    def wait_until_ready(self, timeout_s=60):
        wait_until(self.are_ready, "every started node to be ready", timeout_s)
        self.wait_for_batch(self.get_settled_batch() + 2)

    def wait_for_batch(self, batch, timeout_s=120):
        wait_until(lambda: self.get_settled_batch() >= batch, f"the settlement of batch {batch}", timeout_s)

    def get_environment(self):
        return {**os.environ, "KIWARA_NETWORK": "network.json", "XDG_CACHE_HOME": str(self.directory / "cache")}

    def run_command(self, *arguments, trader=None, timeout_s=90):
        variables = self.get_environment()
        if trader is not None:
            variables.update(KIWARA_TRADER=str(trader), KIWARA_KEY=f"trader{trader}.key")
        process = subprocess.run([self.binary, *map(str, arguments)], cwd=self.directory, env=variables, capture_output=True, text=True, timeout=timeout_s)
        if self.is_verbose and arguments[0] not in ("init", "key", "genesis") and arguments[1] != "sign":
            print(f"$ kiwara {' '.join(map(str, arguments))} -> {process.returncode}\n{(process.stdout + process.stderr)[-1500:]}", end="", flush=True)
        return process

    def read_output(self, *arguments, **options):
        """Return the stdout of run_command, or raise HarnessError if the exit status is not 0."""
        process = self.run_command(*arguments, **options)
        if process.returncode:
            raise HarnessError(f"kiwara {' '.join(map(str, arguments[:2]))}: exit {process.returncode}: {(process.stdout + process.stderr).strip()[-600:]!r}")
        return process.stdout

    def read_json(self, *arguments, **options):
        return json.loads(self.read_output(*arguments, "--json", **options))

    def transfer_usd(self, amount):
        """Transfer amount from trader 1 to trader 2, and return the batch in which it settled."""
        return int(re.search(r"transfer +ok +(\d+)", self.read_output("asset", "transfer", "USD", amount, "--to", 20, trader=1))[1])

    def amend(self, file_name, effective_batch, *flags, verb="propose", signers=None):
        self.read_output("amendment", verb, file_name, "--network", "network.json", "--check-with", "matcher0", "--effective-batch", effective_batch, *flags)
        for signer in signers or self.list_nodes("matcher")[:self.get_quorum()]:
            self.read_output("amendment", "sign", file_name, "--network", "network.json", "--check-with", "matcher0", "--key", f"{signer}/node.key")
        self.read_output("amendment", "submit", file_name, "matcher0")

    def list_archive_flags(self):
        return [word for store in self.stores for word in ("--archive", store)]

    def run_plan(self, plan_directory, loss, source_names, *flags):
        return self.run_command("recover", "plan", plan_directory, "--lost", loss, "--genesis", "genesis.json", *self.list_archive_flags(), *flags,
                                *(f"{name}/data" for name in source_names))

    def build_plan(self, plan_directory, loss, source_names, *flags):
        """Return the report of `kiwara recover plan`."""
        process = self.run_plan(plan_directory, loss, source_names, *flags)
        if process.returncode:
            raise HarnessError(f"kiwara recover plan: exit {process.returncode}: {process.stderr.strip()[-600:]!r}")
        return process.stdout

    def sign_plan(self, plan_directory, report, signers=None):
        digest = re.search(r"Plan digest: (\w+)", report)[1]
        for signer in signers or self.list_nodes("matcher")[:self.get_quorum()]:
            self.read_output("recover", "sign", plan_directory, "--network", "network.json", "--key", f"{signer}/node.key", "--digest", digest)

    def install_plan(self, plan_directory, names=None):
        return "".join(self.read_output("recover", "install", plan_directory, "--config", f"{name}/config.json") for name in (self.names if names is None else names))

    def recover_network(self, plan_directory, loss, source_names, *flags):
        """Run steps 2 to 5 of docs/recovery.md, and return the planner's report."""
        report = self.build_plan(plan_directory, loss, source_names, *flags)
        self.sign_plan(plan_directory, report)
        self.install_plan(plan_directory)
        self.start_nodes()
        return report

    def describe_nodes(self):
        return "\n".join(f"{name}: exit {process.poll()}, {json.dumps({key: self.get_status(name).get(key) for key in ('ready', 'reason', 'batch')})}"
                         + (f" {json.dumps({k: v for k, v in self.get_details(name).items() if k != 'shards'})}" if get_role(name) == "ledger" else "")
                         for name, process in self.processes.items() if name in self.admin_ports)


def get_last_batch(report):
    return int(re.search(r"The plan restores batch (\d+)", report)[1])


def get_resume_batch(report):
    skipped = re.search(r"It skips batches \d+ to (\d+)", report)
    return int(skipped[1]) + 1 if skipped else get_last_batch(report) + 1


def run_script(scenario):
    """Call scenario(network, is_control), which returns (has_bug, verdict), and exit with its status."""
    if len(sys.argv) < 4:
        print(f"usage: {sys.argv[0]} BINARY NEW_DIRECTORY FIRST_PORT [--control]")
        sys.exit(EXIT_HARNESS_ERROR)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_HARNESS_ERROR))
    network = None
    try:
        network = Network(sys.argv[1], sys.argv[2], int(sys.argv[3]))
        has_bug, verdict = scenario(network, "--control" in sys.argv[4:])
        status, line = (EXIT_BUG, f"BUG: {verdict}") if has_bug else (EXIT_HOLDS, f"OK: {verdict}")
    except Exception as error:
        traceback.print_exc()
        if network:
            print(network.describe_nodes())
        status, line = EXIT_HARNESS_ERROR, f"HARNESS ERROR: {type(error).__name__}: {error}"
    finally:
        if network:
            network.stop_nodes()
    print(line)
    sys.exit(status)


def start_added_node(network, name, amendment_file):
    """Start a node that amendment_file introduces, with the archive settings of the others."""
    shutil.copy(network.directory / "genesis.json", network.directory / name)
    archive = json.loads((network.directory / "matcher0" / "config.json").read_text()).get("archive")
    network.update_config(name, amendment_files=[f"../{amendment_file}"], **({"archive": archive} if archive else {}))
    network.start_nodes([name])


def replace_matcher_key(network, effective_batch):
    """Replace the key of matcher 3 as in docs/operations.md#changing-the-members. The new node's directory is matcher7."""
    network.init_node("matcher7", "matcher3")
    network.amend("key.json", effective_batch, "--node", "matcher:3", "--descriptor", "matcher7/descriptor.json")
    start_added_node(network, "matcher7", "key.json")
    network.wait_for_batch(effective_batch + 5)
    network.stop_nodes(["matcher3"])
    network.names.remove("matcher3")
    network.wait_until_ready()


def damage_record(network, name, text):
    """Overwrite 8 bytes of the first log record of the stopped node that holds text."""
    for path in (network.directory / name / "data").rglob("*.log"):
        if (offset := path.read_bytes().find(text.encode())) >= 0:
            with open(path, "r+b") as log_file:
                log_file.seek(offset)
                log_file.write(bytes(8))
            return
    raise HarnessError(f"no log of {name} holds {text}")


def add_ledger_node(network):
    """Add ledger3 as in docs/operations.md#adding-and-removing-ledger-nodes, and wait until ledger0 has handed over its shards."""
    network.init_node("ledger3")
    network.amend("move.json", network.get_settled_batch() + 20, "--add", "ledger3/descriptor.json", verb="rebalance")
    start_added_node(network, "ledger3", "move.json")
    wait_until(lambda: len(network.get_details("ledger0")["shards"]) == 24, "ledger 0 to hand over 8 of its 32 shards")


def get_public_data(network, name, path, timeout_s=15):
    """Return the HTTP status and the JSON body of a GET request to the client listener of the gateway."""
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    try:
        with opener.open(f"https://127.0.0.1:{network.admin_ports[name] - 1}{path}", timeout=timeout_s) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)
