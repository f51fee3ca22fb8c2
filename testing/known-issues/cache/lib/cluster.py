"""Starts servers and applications, each in its own network namespace, and injects faults."""
import http.client, itertools, json, os, shutil, signal, ssl, struct, subprocess, threading, time
from concurrent.futures import Future, ThreadPoolExecutor

NODE_PORT, HTTP_PORT = 11001, 11101
START_SECONDS = time.monotonic()
get_time = time.monotonic_ns


def log_message(message):
    print(f"[{time.monotonic() - START_SECONDS:6.1f}] {message}", flush=True)


def wait_until(condition, timeout_seconds, description, interval_seconds=0.1):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within timeout_seconds={timeout_seconds}")
        time.sleep(interval_seconds)
    return result


def run_concurrently(function, arguments):
    arguments = list(arguments)
    with ThreadPoolExecutor(max(1, len(arguments))) as pool:
        return list(pool.map(function, arguments))


def run_program(*arguments, standard_input=None):
    result = subprocess.run(arguments, input=standard_input, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout} {result.stderr}")
    return result.stdout


class Application:
    """One application process whose formats have the versions `oldest` to `newest`."""

    def __init__(self, cluster, oldest, newest, main_class="LoadApplication", **settings):
        self.cluster, self.oldest, self.newest = cluster, oldest, newest
        self.host, number = cluster.free_hosts.pop(0), next(cluster.instance_numbers)
        self.instance = f"v{oldest}to{newest}-{number}"
        self.record = dict(instance=self.instance, number=number, oldest=oldest, newest=newest, host=self.host,
                           started=get_time(), admitted=None, killed=None)
        cluster.events["processes"].append(self.record)
        self.request_ids, self.replies, self.input_lock = itertools.count(1), {0: Future()}, threading.Lock()
        settings.update(instance=self.instance, number=number, build=f"v{oldest}to{newest}", clusterFile=cluster.cluster_file,
                        historyFile=f"{cluster.directory}/history/{number}.jsonl")
        self.process = cluster.start_process(
            self.host, self.instance,
            ["java", "-Xmx256m", "-XX:+UseSerialGC", *cluster.java_options, "-cp",
             f"{cluster.build_directory}/load.jar:{cluster.product_home}/lib/*", main_class, json.dumps(settings)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=cluster.get_environment(oldest, newest))
        threading.Thread(target=self.read_replies, daemon=True).start()
        self.admission_error = self.replies[0].result(150).get("error")
        if self.admission_error:
            self.record["admission_error"] = self.admission_error
            self.kill_process()
        else:
            self.record["admitted"] = get_time()

    def read_replies(self):
        for line in self.process.stdout:
            if line.startswith("{") and line.endswith("\n"):
                message = json.loads(line)
                self.replies[message["id"]].set_result(message["reply"])

    def send_request(self, action, **options):
        request_id = next(self.request_ids)
        self.replies[request_id] = Future()
        with self.input_lock:
            self.process.stdin.write(json.dumps(dict(id=request_id, action=action, **options)) + "\n")
            self.process.stdin.flush()
        return self.replies[request_id]

    def call_action(self, action, **options):
        return self.send_request(action, **options).result(150)

    def kill_process(self):
        if self.record["killed"]:
            return
        self.record["killed"] = get_time()
        self.process.kill()
        self.process.wait()
        open(f"{self.cluster.directory}/terminated/{self.instance}", "w").close()
        self.cluster.free_hosts.append(self.host)


class Cluster:
    def __init__(self, product_home, build_directory, directory, relay_count=0, store_settings=None, node_counts=None, added_counts=None):
        self.product_home, self.build_directory, self.directory = product_home, build_directory, directory
        self.store_settings = store_settings or {}
        for name in ("logs", "history", "terminated", "temporary", "images", "data"):
            os.makedirs(f"{directory}/{name}")
        self.cluster_file = f"{directory}/cluster.yaml"
        self.java_options = ["-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2",
                             f"-Djava.io.tmpdir={directory}/temporary"]
        os.environ["PHASEGATE_JAVA_OPTIONS"] = "-Xmx224m -XX:+UseSerialGC " + " ".join(self.java_options)
        counts = {"coordinator": 3, "table": 3, "queue": 3, "cache": 3, "relay": relay_count, **(node_counts or {})}
        self.initial_counts = counts
        self.groups = {kind: [f"{kind}-{number}" for number in range(1, count + (added_counts or {}).get(kind, 0) + 1)] for kind, count in counts.items()}
        self.servers = [name for names in self.groups.values() for name in names]
        self.free_hosts = [f"host-{number}" for number in range(10)]
        self.addresses = {host: f"10.77.0.{10 + index}" for index, host in enumerate(self.servers + self.free_hosts)}
        self.namespace_pids, self.processes, self.status, self.partitions = {}, {}, {}, {}
        self.instance_numbers, self.partition_lock = itertools.count(1), threading.Lock()
        self.events = dict(processes=[], faults=[], commands=[], samples=[], changes={}, start=int(START_SECONDS * 1e9),
                           wall_clock_offset=time.time_ns() - get_time())

    def get_environment(self, oldest, newest):
        return dict(os.environ, OLDEST_VERSION=str(oldest), NEWEST_VERSION=str(newest))

    def start_cluster(self):
        hook = f'if [ -e "{self.directory}/terminated/$PHASEGATE_INSTANCE" ]; then echo terminated; fi'
        settings = {kind: dict(self.store_settings.get(kind, {}), nodes=[
            dict(id=name, address=f"{self.addresses[name]}:{NODE_PORT}", httpPort=HTTP_PORT) for name in names])
            for kind, names in self.groups.items() if names}
        for kind, section in settings.items():
            count = self.initial_counts[kind]
            if section["nodes"][count:]:
                section.update(nodes=section["nodes"][:count], addedNodes=section["nodes"][count:])
        settings["coordinator"]["hookCommand"] = ["sh", "-c", hook]
        with open(self.cluster_file, "w") as output:
            json.dump(dict(settings, tlsDirectory="tls"), output, indent=1)
        # `cluster init` prepares only the nodes whose address is local.
        run_program("ip", "-batch", "-", standard_input="link set lo up\n" + "".join(
            f"address add {address}/32 dev lo\n" for address in self.addresses.values()))
        assert self.run_command("cluster", "init").returncode == 0
        run_program("ip", "-batch", "-", standard_input="".join(
            f"address del {address}/32 dev lo\n" for address in self.addresses.values()))
        self.create_network()
        self.tls = ssl.create_default_context(cafile=f"{self.directory}/tls/ca.crt")
        self.tls.load_cert_chain(f"{self.directory}/tls/operator.crt", f"{self.directory}/tls/operator.key")
        self.tls.check_hostname = False
        self.start_servers(self.servers)
        threading.Thread(target=self.poll_status, daemon=True).start()
        wait_until(lambda: self.status, 30, "status")
        log_message("cluster is ready")

    def create_network(self):
        run_program("ip", "-batch", "-", standard_input=(
            "link add name bridge0 type bridge\naddress add 10.77.0.1/24 dev bridge0\nlink set bridge0 up\n"))
        for host, address in self.addresses.items():
            holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.namespace_pids[host] = str(holder.pid)
            run_program("ip", "-batch", "-", standard_input=(
                f"link add name {host} type veth peer name eth0 netns {holder.pid}\nlink set {host} master bridge0 up\n"))
            run_program("nsenter", "--net", "--target", str(holder.pid), "ip", "-batch", "-", standard_input=(
                f"link set lo up\naddress add {address}/24 dev eth0\nlink set eth0 up\n"))
        run_program("nft", "-f", "-", standard_input=(
            "add table bridge faults\nadd chain bridge faults forward { type filter hook forward priority 0; }\n"))

    def set_partition(self, name, first=None, second=None, one_way=False, loss_percent=100):
        """Adds the partition `name` between two lists of hosts, or removes it."""
        with self.partition_lock:
            self.partitions.pop(name, None)
            if first:
                sides = [",".join(self.addresses[host] for host in side) for side in (first, second)]
                loss = "" if loss_percent == 100 else f"numgen random mod 100 < {loss_percent}"
                self.partitions[name] = [
                    f"add rule bridge faults forward ip saddr {{{source}}} ip daddr {{{destination}}} {loss} drop"
                    for source, destination in ([sides] if one_way else [sides, sides[::-1]])]
            run_program("nft", "-f", "-", standard_input="\n".join(
                ["flush chain bridge faults forward", *itertools.chain(*self.partitions.values())]) + "\n")

    def get_fault_file(self, host):
        path = f"{self.directory}/temporary/{host}.faults"
        if not os.path.exists(path):
            with open(path, "wb") as output:
                output.write(bytes(4096))
        return path

    def set_disk_fault(self, host, operations="", error_number=5, percent=100, path_part=""):
        """Fails the `operations` of `host` in its data directory. Returns the number of calls that the previous setting failed."""
        mask = sum(1 << ["read", "write", "sync", "open", "rename", "delete"].index(name) for name in operations.split())
        with open(self.get_fault_file(host), "r+b", buffering=0) as output:
            failure_count = struct.unpack("5q", output.read(40))[4]
            os.pwrite(output.fileno(), bytes(8), 8)
            os.pwrite(output.fileno(), struct.pack("3q200s", percent, error_number, 0, f"/data/{host}/{path_part}".encode()), 16)
            os.pwrite(output.fileno(), struct.pack("q", mask), 8)
        return failure_count

    def describe_readiness(self, name):
        connection = http.client.HTTPSConnection(self.addresses[name], HTTP_PORT, timeout=5, context=self.tls)
        try:
            connection.request("GET", "/ready", headers={"Host": "localhost"})
            response = connection.getresponse()
            return f"{response.status} {response.read().decode().strip()}"
        except (OSError, http.client.HTTPException) as error:
            return repr(error)

    def start_process(self, host, log_name, arguments, **options):
        log_file = open(f"{self.directory}/logs/{log_name}.log", "a")
        options.setdefault("stdout", log_file)
        options["env"] = dict(options.get("env", os.environ), LD_PRELOAD=f"{self.build_directory}/inject_faults.so", FAULT_FILE=self.get_fault_file(host))
        return subprocess.Popen(["nsenter", "--net", "--target", self.namespace_pids[host], *arguments],
                                stderr=log_file, cwd=self.directory, **options)

    def start_servers(self, names, waits_for_readiness=True):
        for name in names:
            os.makedirs(f"{self.directory}/data/{name}", exist_ok=True)
            self.processes[name] = self.start_process(
                name, name, [f"{self.product_home}/bin/phasegate", "node", name, "--cluster", self.cluster_file])
        for name in names if waits_for_readiness else ():
            wait_until(lambda: self.fetch_page(name, "/ready") is not None, 120, f"readiness of server={name}", 0.2)

    def kill_servers(self, names, signal_number=signal.SIGKILL):
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes[name].wait(60)
        for file_name in os.listdir(f"{self.directory}/temporary"):
            path = f"{self.directory}/temporary/{file_name}"
            if file_name.endswith(".so") and os.path.exists(path) and os.path.getmtime(path) < time.time() - 60:
                os.unlink(path)

    def get_cache_members(self):
        """Returns the host of each cache replica, by node ID."""
        hosts = {f"{address}:{NODE_PORT}": host for host, address in self.addresses.items()}
        replaced = self.status["committedState"].get("cacheReplicaMap", {}).get("replacedAddresses", {})
        return {name: hosts[replaced[name]] if name in replaced else name for name in self.groups["cache"][:self.initial_counts["cache"]]}

    def count_moves(self, kind):
        return sum(int(entry.get("remainingMoveCount", 0)) for entry in self.status.get("placements", []) if entry.get("store", "").lower() == kind)

    def wait_for_cache(self):
        """Waits until no replacement runs, and every replica has had its entries for 3 s."""
        ready_since = time.monotonic()

        def is_stable():
            nonlocal ready_since
            if (self.count_moves("cache") or self.status["committedState"].get("cacheReplicaMap", {}).get("sealed")
                    or any(self.fetch_page(host, "/ready") is None for host in self.get_cache_members().values())):
                ready_since = time.monotonic()
            return time.monotonic() > ready_since + 3
        wait_until(is_stable, 120, "ready cache", 0.5)

    def fetch_page(self, name, path):
        connection = http.client.HTTPSConnection(self.addresses[name], HTTP_PORT, timeout=1.5, context=self.tls)
        try:
            connection.request("GET", path, headers={"Host": "localhost"})
            response = connection.getresponse()
            return response.read() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def poll_status(self):
        for name in itertools.cycle(self.groups["coordinator"]):
            while True:
                time.sleep(0.4)
                request_time, page = get_time(), self.fetch_page(name, "/api/status")
                if page is None:
                    break
                status = json.loads(page)
                state = status.get("committedState", {})
                self.events["samples"].append(dict(
                    requested=request_time, received=get_time(), epoch=int(state.get("epoch", 0)),
                    completed_epoch=int(status.get("completedEpoch", 0)), formats=state.get("formats", {})))
                for entry in status.get("changes", []):
                    self.events["changes"][entry["change"]["id"]] = entry["change"]
                self.status = status

    def run_command(self, *arguments, versions=(1, 1)):
        """Runs the CLI, and repeats it while the coordinator is unavailable."""
        for _ in range(6):
            start = get_time()
            result = subprocess.run([f"{self.product_home}/bin/phasegate", *map(str, arguments), "-c", self.cluster_file],
                                    capture_output=True, text=True, env=self.get_environment(*versions))
            self.events["commands"].append(dict(start=start, end=get_time(), arguments=arguments, versions=versions,
                                                code=result.returncode, output=(result.stdout + result.stderr)[-1500:]))
            if result.returncode != 5:
                break
        return result
