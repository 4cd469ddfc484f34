"""`dcfs status --watch`, and `dcfs monitor` as Prometheus and a browser see it."""

import collections
import contextlib
import errno
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations
from pathlib import Path

import pytest
from harness import DCFS, MIB, REPOSITORY, import_package, make_data, run_command, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from system_calls import expect_errno

RULES = REPOSITORY / "monitoring/alerts.yml"
MONITOR_PORT_OFFSET = 120


@contextlib.contextmanager
def run_in_background(*arguments, **options):
    with subprocess.Popen([str(argument) for argument in arguments], text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def fetch_text(url):
    """Returns an empty string while nothing listens."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=10) as response:
            return response.read().decode()
    except urllib.error.URLError as error:
        if isinstance(error.reason, ConnectionRefusedError):
            return ""
        raise


def fetch_metrics(url):
    lines = [line.rsplit(" ", 1) for line in fetch_text(f"{url}/metrics").splitlines() if not line.startswith("#")]
    return {name: float(value) for name, value in lines}


@contextlib.contextmanager
def run_monitor_process(cluster):
    address = f"127.0.0.1:{cluster.base_port + MONITOR_PORT_OFFSET}"
    with run_in_background(DCFS, "monitor", "--config", cluster.config, "--listen", address) as process:
        wait_until(lambda: fetch_metrics(f"http://{address}").get("dcfs_manager_up") == 1)
        yield process, f"http://{address}"
    assert process.returncode == 0


@contextlib.contextmanager
def run_monitor(cluster):
    with run_monitor_process(cluster) as (_, url):
        yield url


def test_the_memory_of_the_monitor_does_not_grow_with_its_scrapes(cluster):
    def create_volume(volume_index):
        cluster.run_client_command("volume create", f"volume-{volume_index}")
        for user_id in range(1000, 1020):
            client.mkdir(f"/volume-{volume_index}/{user_id}")
            client.chown(f"/volume-{volume_index}/{user_id}", user_id, 0)

    def read_resident_bytes():
        return int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")

    with import_package().Client(cluster.config) as client, ThreadPoolExecutor(8) as executor:
        list(executor.map(create_volume, range(100)))
    with run_monitor_process(cluster) as (process, url), ThreadPoolExecutor(8) as executor:
        wait_until(lambda: fetch_text(f"{url}/metrics").count("\ndcfs_volume_user_bytes") >= 2000)
        initial_bytes = read_resident_bytes()
        list(executor.map(fetch_text, [f"{url}/metrics"] * 64))
        assert read_resident_bytes() - initial_bytes < 40 * MIB


def test_metrics_show_the_usage_of_volumes_and_their_users(cluster):
    cluster.run_client_command("volume create", "team", "--byte-limit", "8MiB")
    (cluster.mount() / "team/file").write_bytes(bytes(MIB))
    expected = {
        'dcfs_volume_bytes{volume="team"}': MIB,
        'dcfs_volume_inodes{volume="team"}': 2,
        'dcfs_volume_limit_bytes{volume="team"}': 8 * MIB,
        'dcfs_volume_user_bytes{uid="0",volume="team"}': MIB,
    }
    with run_monitor(cluster) as url:
        wait_until(lambda: fetch_metrics(url).items() >= expected.items())


def test_the_packaged_monitor_outlasts_the_shared_client(cluster, tmp_path, monkeypatch):
    """Gives the monitor only the files that its unit and the override in the manual load."""
    cluster.config.write_text(cluster.config.read_text().replace("client.pem", "administrator.pem"))
    cluster.run_client_command("credential revoke", "shared-client")
    text = "".join(
        (REPOSITORY / name).read_text() for name in ("packaging/dcfs-monitor.service", "docs/operator/teams.md")
    )
    for name, source in re.findall(r"LoadCredential=([\w.]+):/etc/dcfs/([\w.]+)", text):
        shutil.copy(next(cluster.directory.rglob(source)), tmp_path / name)
    config = tmp_path / "client.toml"
    config.write_text(re.sub(r'"[^"]*/(\w+\.pem)"', r'"\1"', config.read_text()))
    monkeypatch.setattr(cluster, "config", config)
    with run_monitor(cluster) as url:
        assert fetch_metrics(url)["dcfs_manager_up"] == 1


@pytest.fixture
def slow_cluster(prepare_cluster):
    """A cluster whose rebuild of one server takes several seconds."""
    cluster = prepare_cluster()
    cluster.create("--set", "rebuild.grace_period=5s", "--drive-bandwidth", "2MiB")
    path = cluster.mount() / "shard"
    path.write_bytes(make_data(128 * MIB, seed=1) * 2)
    return cluster, path


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    flags = "headless disable-gpu disable-quic disable-background-networking disable-component-update disable-sync"
    for flag in [*flags.split(), "no-first-run", "no-proxy-server", f"user-data-dir={tmp_path}/profile"]:
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def map_raft_groups(cluster):
    """Returns the server ids of each Raft group, by the group's id as text."""
    groups = collections.defaultdict(set)
    for server in cluster.get_servers():
        for store in Path(server["directory"]).glob("raft/*-*"):
            groups[store.name.split("-")[0]].add(server["id"])
    return groups


def list_raft_groups(cluster):
    return map_raft_groups(cluster).values()


def read_directly(path, request_count):
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    data = b"".join(os.pread(descriptor, 4096, index * 4096) for index in range(request_count))
    os.close(descriptor)
    return data


def test_watch_follows_a_rebuild(slow_cluster):
    cluster, _ = slow_cluster
    cluster.kill_servers(7)
    cluster.wait_for_state(7, "down")
    output = ""
    with run_in_background(DCFS, "status", "--watch", "--config", cluster.config, stdout=subprocess.PIPE) as process:
        while "Health    healthy" not in output:
            output += process.stdout.readline()
            assert process.poll() is None
    assert re.search(r"starts in \d s unless server 7 returns", output)
    bars = re.findall(r"\[(#*)(-*)\] (\d+)%", output)
    percentages = [int(percentage) for _, _, percentage in bars]
    assert percentages == sorted(percentages) and len(set(percentages)) >= 2
    assert all(len(done) == int(percentage) // 2 and len(done + rest) == 50 for done, rest, percentage in bars)


def test_watch_outlasts_an_outage_and_ends_with_its_pipe(cluster):
    command = [DCFS, "status", "--watch", "--json", "--config", cluster.config]
    with run_in_background(*command, stdout=subprocess.PIPE) as process:
        assert json.loads(process.stdout.readline())["health"] == "healthy"
        cluster.run_cluster_command("down")
        wait_until(lambda: "error" in json.loads(process.stdout.readline()))
        cluster.run_cluster_command("up")
        wait_until(lambda: json.loads(process.stdout.readline()).get("health") == "healthy")
        process.stdout.close()
        assert process.wait(10) == 0


@pytest.mark.smoke
def test_metrics_count_the_work_of_all_clients(cluster, mounts):
    data = make_data(3 * MIB, seed=2)
    with run_monitor(cluster) as url:
        (mounts[0] / "file").write_bytes(data)
        for mount in mounts:
            assert read_directly(mount / "file", 50) == data[: 50 * 4096]
        expected = {
            "dcfs_health": 0,
            "dcfs_file_bytes": len(data),
            "dcfs_client_written_bytes_total": len(data),
            "dcfs_client_read_bytes_total": 100 * 4096,
            'dcfs_client_latency_seconds_count{operation="read"}': 100,
            'dcfs_client_errors_total{operation="read"}': 0,
            'dcfs_server_repair_wait_seconds_total{cause="source_link",server="0"}': 0,
        }
        wait_until(lambda: expected.items() <= fetch_metrics(url).items())
        text = fetch_text(f"{url}/metrics")
        run_command("promtool", "check", "metrics", input=text)
        rule_metrics = set(re.findall(r"dcfs_\w+", RULES.read_text()))
        assert rule_metrics <= set(re.findall(r"^dcfs_\w+", text, re.MULTILINE))


def test_no_outdated_metric_is_served_during_an_outage(cluster):
    with run_monitor(cluster) as url:
        cluster.run_cluster_command("down")
        wait_until(lambda: fetch_metrics(url) == {"dcfs_manager_up": 0}, timeout=15)


def test_alert_rules():
    run_command("promtool", "test", "rules", RULES.with_name("alerts_test.yml"))


def test_prometheus_alerts_on_a_lost_server(cluster, tmp_path):
    address = f"127.0.0.1:{cluster.base_port + MONITOR_PORT_OFFSET + 1}"

    def query(expression):
        with contextlib.suppress(urllib.error.HTTPError):  # 503 while it starts.
            text = fetch_text(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}")
            return [series["metric"] for series in json.loads(text)["data"]["result"]] if text else []
        return []

    with run_monitor(cluster) as url:
        config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(RULES)],
            "scrape_configs": [{"job_name": "dcfs", "static_configs": [{"targets": [url.removeprefix("http://")]}]}],
        }
        (tmp_path / "prometheus.yml").write_text(json.dumps(config))
        flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", f"--web.listen-address={address}"]
        with run_in_background("prometheus", *flags, cwd=tmp_path):
            wait_until(lambda: len(query("dcfs_server_state == 0")) == 12)
            assert query('ALERTS{alertstate="firing"}') == []
            cluster.destroy_servers(3)
            wait_until(lambda: query('ALERTS{alertstate="firing"}'))
            [alert] = query('ALERTS{alertstate="firing"}')
            assert (alert["alertname"], alert["server"]) == ("DcfsServerOut", "3")


def test_the_page_follows_a_rebuild(slow_cluster, browser):
    cluster, path = slow_cluster

    def get_text(selector):
        return browser.execute_script("return document.querySelector(arguments[0])?.innerText ?? ''", selector)

    def has_read_latency():
        read_directly(path, 20)
        return re.search(r"p99 [\d.]+ m?s", get_text("#latency-chart"))

    with run_monitor(cluster) as url:
        browser.get(url)
        wait_until(lambda: get_text("#health") == "healthy")
        assert len(browser.find_elements(By.CSS_SELECTOR, "#servers .up")) == 12
        wait_until(has_read_latency)

        cluster.signal_server(7, signal.SIGSTOP)
        wait_until(lambda: get_text("#health") == "degraded")
        assert re.match(r"server 7 \S+ is down", get_text("#faults"))
        assert get_text("#servers .down").startswith("7: down")
        assert re.match(r"[1-9]\d* of", get_text("#stripes"))
        progress = browser.find_element(By.ID, "progress")
        wait_until(lambda: progress.is_displayed() and 0 < progress.get_property("value") < 1)
        wait_until(lambda: get_text("#health") == "healthy")
        assert "server 7" in get_text("#events")
        line = browser.execute_script("return document.querySelector('#risk-chart path.degraded').getAttribute('d')")
        assert len(set(re.findall(r",([\d.]+)", line))) >= 3
        assert browser.get_log("browser") == []
        cluster.signal_server(7, signal.SIGCONT)
    wait_until(lambda: get_text("#health") == "unknown")
    assert not browser.find_element(By.ID, "servers").is_displayed()


@pytest.mark.slow
def test_the_page_and_the_status_name_the_servers_to_restart(cluster, browser):
    path = cluster.mount() / "shard"
    path.write_bytes(make_data(96 * MIB, seed=2))

    def get_reports():
        result = cluster.run_client_command("status", check=False)
        return result.stdout + result.stderr, browser.find_element(By.TAG_NAME, "body").text

    def wait_for_both_reports(pattern):
        wait_until(lambda: all(re.search(pattern, report, re.DOTALL) for report in get_reports()))

    with run_monitor(cluster) as url:
        browser.get(url)
        cluster.run_client_command("config set", "rebuild.grace_period", "1h")
        cluster.run_client_command("drain", "--server", 0, "--no-wait")
        groups = list_raft_groups(cluster)
        lost = next(ids for ids in combinations(range(1, 12), 3) if all(len(set(ids) & group) < 3 for group in groups))
        cluster.kill_servers(*lost)
        wait_for_both_reports(
            "too few pieces to be read or rebuilt; restart server {} .*server {} .*server {} ".format(*lost)
        )
        wait_for_both_reports(rf"server {lost[-1]} \S+ is down.*server 0 \S+ is draining")
        assert not any("starts in" in report for report in get_reports())
        with expect_errno(errno.EIO):
            path.read_bytes()
        wait_for_both_reports(r"clients have reported \d+ errors")

        cluster.kill_servers(*set(range(1, 12)) - set(lost))
        wait_for_both_reports(r"lost its quorum\. Restart .*127\.0\.0\.1:\d+")
        assert browser.find_element(By.ID, "health").get_attribute("class") == "unavailable"
        assert "dcfs.proto" not in browser.find_element(By.TAG_NAME, "body").text
        assert re.search(r"\d+ s ago", browser.find_element(By.ID, "age").text)
        assert float(browser.find_element(By.CLASS_NAME, "charts").value_of_css_property("opacity")) < 1


def test_a_narrow_page_shows_a_full_cluster_and_every_fault(prepare_cluster, browser):
    cluster = prepare_cluster()
    cluster.create(drive_size="64MiB")
    with expect_errno(errno.ENOSPC), open(cluster.mount() / "file", "wb", buffering=0) as file:
        while True:
            file.write(bytes(MIB))
    with run_monitor(cluster) as url:
        browser.set_window_size(360, 640)
        browser.get(url)
        wait_until(lambda: browser.find_element(By.ID, "health").text == "healthy, but full")
        assert browser.find_element(By.ID, "health").get_attribute("class") == "degraded"
        assert browser.find_element(By.ID, "fill").get_property("value") == 1
        cluster.kill_servers(10, 11)
        faults = browser.find_element(By.ID, "faults")
        wait_until(lambda: faults.text.count("is down") == 2)
        assert faults.get_property("scrollHeight") == faults.get_property("clientHeight")


def read_reports(cluster, browser):
    result = cluster.run_client_command("status", check=False)
    return result.stdout + result.stderr, browser.find_element(By.TAG_NAME, "body").text


def wait_for_reports(cluster, browser, text):
    """Returns the status and the page, once both contain `text`."""
    reports = []

    def has_text():
        reports[:] = read_reports(cluster, browser)
        return all(text in report for report in reports)

    wait_until(has_text)
    return "".join(reports)


def find_loss_that_keeps_all_quorums(cluster):
    groups = list_raft_groups(cluster)
    return next(ids for ids in combinations(range(12), 3) if all(len(set(ids) & group) < 3 for group in groups))


def test_an_outage_of_a_full_cluster_is_no_reason_to_delete_files(prepare_cluster, browser):
    cluster = prepare_cluster()
    cluster.create(drive_size="64MiB")
    with expect_errno(errno.ENOSPC), open(cluster.mount() / "file", "wb", buffering=0) as file:
        while True:
            file.write(bytes(MIB))
    with run_monitor(cluster) as url:
        browser.get(url)
        wait_until(lambda: browser.title == "dcfs: healthy, but full")
        cluster.kill_servers(*find_loss_that_keeps_all_quorums(cluster))
        assert "delete" not in wait_for_reports(cluster, browser, "too few pieces to be read or rebuilt; restart")


def test_detached_drives_that_stripes_need_are_not_to_be_replaced(cluster, browser):
    (cluster.mount() / "file").write_bytes(make_data(32 * MIB, seed=3))
    with run_monitor(cluster) as url:
        browser.get(url)
        for server in cluster.get_servers()[:6]:
            os.rename(server["drives"][0], server["drives"][0] + ".detached")
        reports = wait_for_reports(cluster, browser, "reattach the failed drives. Only if they are destroyed, delete")
        assert "replace it" not in reports


def test_the_figures_of_a_lost_shard_are_unknown(prepare_cluster, browser):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=1", drive_size="64MiB")
    cluster.run_client_command("volume create", "team")
    groups = map_raft_groups(cluster)
    manager_servers, shard_servers = groups["0"], groups["1"]
    with run_monitor(cluster) as url:
        browser.get(url)
        cluster.kill_servers(*sorted(shard_servers, key=lambda server_id: server_id in manager_servers)[:3])
        reports = wait_for_reports(cluster, browser, "an unknown size of files")
        assert "Start any other stopped server too" in reports
        wait_until(lambda: browser.find_element(By.ID, "no-volumes").text.startswith("Unknown"))


def test_markup_in_a_drive_path_stays_text(prepare_cluster, browser, tmp_path):
    parent_directory = tmp_path / "<img src=x>"
    parent_directory.mkdir()
    cluster = prepare_cluster(parent_directory)
    cluster.create(servers=6, drive_size="64MiB")
    with run_monitor(cluster) as url:
        browser.get(url)
        os.remove(cluster.get_servers()[2]["drives"][0])
        wait_until(lambda: "<img src=x>" in browser.find_element(By.TAG_NAME, "body").text)
        assert browser.find_elements(By.TAG_NAME, "img") == []


def test_the_monitor_refuses_bad_requests(cluster):
    port = cluster.base_port + MONITOR_PORT_OFFSET

    def send_request(request):
        with socket.create_connection(("127.0.0.1", port), timeout=10) as connection:
            connection.sendall(request)
            return connection.recv(12)

    with run_monitor(cluster) as url:
        assert send_request(b"POST / HTTP/1.0\r\n\r\n") == b"HTTP/1.1 405"
        assert send_request(b"GET /../client.toml HTTP/1.0\r\n\r\n") == b"HTTP/1.1 404"
        assert send_request(b"GET /state?99999999999999999999 HTTP/1.0\r\n\r\n") == b"HTTP/1.1 400"
        assert send_request(b"GET / HTTP/1.0\r\nX: " + b"x" * 20000).endswith(b"400")
        start_time = time.monotonic()
        assert not send_request(b"").endswith(b"200")
        assert time.monotonic() - start_time < 8
        assert fetch_metrics(url)["dcfs_manager_up"] == 1

        for address, cause in ((f"127.0.0.1:{port}", "in use"), ("9470", "HOST:PORT")):
            result = cluster.run_client_command("monitor", "--listen", address, check=False)
            assert result.returncode == 1 and cause in result.stderr
