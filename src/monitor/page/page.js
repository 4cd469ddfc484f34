const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_SAMPLE_COUNT = 3600;
const MAX_FAULT_COUNT = 20;
const MAX_SAMPLE_GAP_MS = 5000; // A line is not drawn across a longer gap.
const PLOT = { left: 74, right: 410, top: 10, bottom: 150 };

const formatCount = (count) => count.toLocaleString("en");
const formatTime = (timeMs) => new Date(timeMs).toLocaleTimeString("en-GB");
const roundDigits = (value) => Number(value.toPrecision(3));
const formatLatency = (seconds) => (seconds < 1 ? `${roundDigits(seconds * 1000)} ms` : `${roundDigits(seconds)} s`);

function formatSize(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${roundDigits(bytes / 1024 ** exponent)} ${units[exponent]}`;
}

// Each series is a field of a sample, a label and a style class. The top of an axis is `step` times a power of two.
const CHARTS = {
  "latency-chart": {
    format: formatLatency,
    step: 0.001,
    series: [["median_latency", "median", "blue"], ["p99_latency", "p99", "purple"]],
  },
  "risk-chart": {
    format: formatCount,
    step: 10,
    series: [
      ["unavailable", "unavailable", "purple"],
      ["two_pieces_lost", "two lost", "critical"],
      ["one_piece_lost", "one lost", "degraded"],
    ],
  },
  "throughput-chart": {
    format: (rate) => `${formatSize(rate)}/s`,
    step: 1024 ** 2,
    series: [["read_rate", "read", "blue"], ["write_rate", "write", "purple"], ["rebuild_rate", "rebuild", "degraded"]],
  },
};

let samples = [];

const getElement = (id) => document.getElementById(id);

// Strings among `children` become text nodes, so nothing from the cluster is parsed as markup.
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
const createHtml = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);
const createSvg = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function drawChart(section, { format, step, series }, visible) {
  const start = visible[0].time_ms;
  const end = visible.at(-1).time_ms;
  const maximum = Math.max(step, ...visible.flatMap((sample) => series.map(([field]) => sample[field] ?? 0)));
  const top = step * 2 ** Math.ceil(Math.log2(maximum / step));
  const getX = (timeMs) => PLOT.left + ((PLOT.right - PLOT.left) * (timeMs - start)) / Math.max(end - start, 1);
  const getY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / top;

  const plot = createSvg("svg", { viewBox: "0 0 420 172", role: "img", "aria-label": section.firstChild.textContent });
  for (const value of [0, top / 2, top]) {
    plot.append(
      createSvg("path", { d: `M${PLOT.left},${getY(value)}H${PLOT.right}` }),
      createSvg("text", { x: PLOT.left - 6, y: getY(value) + 4, "text-anchor": "end" }, format(value)),
    );
  }
  plot.append(
    createSvg("text", { x: PLOT.left, y: PLOT.bottom + 17 }, formatTime(start)),
    createSvg("text", { x: PLOT.right, y: PLOT.bottom + 17, "text-anchor": "end" }, formatTime(end)),
  );
  const legend = createHtml("p", { class: "legend" });
  for (const [field, label, styleClass] of series) {
    const commands = visible.map((sample, index) => {
      if (sample[field] === null) return "";
      const previous = visible[index - 1];
      const point = `${getX(sample.time_ms).toFixed(1)},${getY(sample[field]).toFixed(1)}`;
      const isJoined = previous && previous[field] !== null && sample.time_ms - previous.time_ms < MAX_SAMPLE_GAP_MS;
      return isJoined ? `L${point}` : `M${point}h0`;
    });
    plot.append(createSvg("path", { class: styleClass, d: commands.join("") }));
    const latest = visible.at(-1)[field];
    legend.append(createHtml("span", { class: styleClass }, `${label} ${latest === null ? "–" : format(latest)}`), " ");
  }
  section.replaceChildren(section.firstChild, legend, plot);
}

function drawCharts() {
  if (samples.length === 0) return;
  const start = samples.at(-1).time_ms - 1000 * getElement("window").value;
  const visible = samples.filter((sample) => sample.time_ms >= start);
  for (const [id, chart] of Object.entries(CHARTS)) drawChart(getElement(id), chart, visible);
}

function createServerItem(server) {
  const isImpaired = server.state === "up" && server.up_drive_count < server.drive_count;
  const mode = server.mode === "in_service" ? "" : `, ${server.mode}`;
  const usedPercent = Math.min(100, Math.ceil((100 * server.used_bytes) / Math.max(server.usable_bytes, 1)));
  return createHtml(
    "li",
    { class: isImpaired ? "impaired" : server.state },
    createHtml("b", {}, `${server.id}: ${server.state}${mode}`),
    server.address,
    createHtml("div", {}, `${server.up_drive_count}/${server.drive_count} drives, ${usedPercent}% used`),
  );
}

// Unchanged lists are left alone, so that text in them stays selected.
function updateList(id, items) {
  const list = createHtml(getElement(id).localName, { id }, ...items);
  if (!list.isEqualNode(getElement(id))) getElement(id).replaceChildren(...items);
}

const createRow = (tag, cells, attributes = {}) =>
  createHtml("tr", attributes, ...cells.map((cell) => createHtml(tag, {}, cell)));

function updateTable(id, headings, rows) {
  updateList(id, rows.length === 0 ? [] : [createRow("th", headings), ...rows]);
}

function createClientRow(client) {
  const job = client.job_id === null ? "" : `, job ${client.job_id}`;
  return createRow("td", [
    `${client.host}: ${client.mount_point ?? client.program}, pid ${client.pid}${job} (${client.id})`,
    `${formatSize(client.read_bytes_per_second)}/s`,
    `${formatSize(client.written_bytes_per_second)}/s`,
    `${formatCount(Math.round(client.metadata_operations_per_second))}/s`,
  ]);
}

// A limit of 0 means none.
function createVolumeRow({ name, bytes, byte_limit, inodes, inode_limit }) {
  const formatUsage = (format, used, limit) => format(used) + (limit ? ` of ${format(limit)}` : "");
  const fill = Math.max(byte_limit && bytes / byte_limit, inode_limit && inodes / inode_limit);
  const cells = [name, formatUsage(formatSize, bytes, byte_limit), formatUsage(formatCount, inodes, inode_limit)];
  return createRow("td", cells, { class: fill >= 1 ? "critical" : fill > getElement("fill").low ? "degraded" : "" });
}

function showUsage({ busiest, volumes }) {
  getElement("client-count").textContent = `${formatCount(busiest.client_count)} connected`;
  updateTable("clients", ["Client", "Read", "Write", "Metadata"], busiest.clients.map(createClientRow));
  getElement("no-volumes").hidden = volumes?.length > 0;
  getElement("no-volumes").textContent = volumes ? "None" : "Unknown, because a metadata shard does not answer";
  updateTable("volumes", ["Volume", "Size", "Inodes"], (volumes ?? []).map(createVolumeRow));
}

function showHealth(health, explanation, faults) {
  document.title = `dcfs: ${health}`;
  getElement("health").className = getElement("health").textContent = health;
  getElement("explanation").textContent = explanation;
  const createFaultItem = (fault) => createHtml("li", fault.is_notice ? { class: "notice" } : {}, fault.description);
  const items = faults.slice(0, MAX_FAULT_COUNT).map(createFaultItem);
  const omittedCount = faults.length - items.length;
  if (omittedCount > 0) items.push(createHtml("li", {}, `${omittedCount} more: see dcfs status --json`));
  updateList("faults", items);
}

function showCluster(cluster) {
  showHealth(cluster.health, cluster.explanation, cluster.faults);
  getElement("stripes").textContent = `${formatCount(cluster.at_risk_count)} of ${formatCount(cluster.stripe_count)}`;
  getElement("rebuild").textContent = cluster.rebuild;
  getElement("progress").hidden = cluster.rebuild_progress === null;
  getElement("progress").value = cluster.rebuild_progress ?? 0;
  getElement("metadata").textContent = `${cluster.is_metadata_fully_replicated ? "" : "not "}fully replicated`;
  getElement("backup").textContent = `Backup: ${cluster.backup}`;
  getElement("capacity").textContent = cluster.capacity;
  const meter = getElement("fill");
  meter.hidden = cluster.usable_bytes === 0;
  meter.value = cluster.is_full ? 1 : (cluster.usable_bytes - cluster.available_bytes) / Math.max(cluster.usable_bytes, 1);
  getElement("capacity").className = cluster.is_full ? "critical" : meter.value > meter.low ? "degraded" : "";
  if (cluster.is_full && cluster.health === "healthy") {
    getElement("health").className = "degraded";
    getElement("health").textContent = "healthy, but full";
    document.title = "dcfs: healthy, but full";
  }
  showUsage(cluster);
  updateList("servers", cluster.servers.map(createServerItem));
  const createEventItem = (event) =>
    createHtml("li", {}, createHtml("time", {}, new Date(event.time_ms).toLocaleString("sv")), event.description);
  updateList("events", cluster.events.map(createEventItem));
}

// The first line of an error is for the operator, and the others are its technical cause.
function showError({ error, is_quorum_lost }) {
  showHealth(is_quorum_lost ? "unavailable" : "unknown", error.split("\n")[0], []);
}

function showAge(isDisconnected) {
  document.body.classList.toggle("disconnected", isDisconnected);
  const lastTimeMs = isDisconnected ? samples.at(-1)?.time_ms : undefined;
  const ageSeconds = Math.max(0, Math.round((Date.now() - lastTimeMs) / 1000));
  getElement("age").textContent = lastTimeMs ? `These figures are from ${formatTime(lastTimeMs)}, ${ageSeconds} s ago.` : "";
}

async function fetchState() {
  try {
    const response = await fetch(`state?${samples.at(-1)?.time_ms ?? 0}`, {
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    return await response.json();
  } catch (error) {
    return { samples: [], error: `dcfs monitor does not answer: ${error.message}` };
  }
}

async function refreshPage() {
  const state = await fetchState();
  setTimeout(refreshPage, POLL_INTERVAL_MS);
  samples = samples.concat(state.samples).slice(-MAX_SAMPLE_COUNT);
  if (state.cluster) showCluster(state.cluster);
  else showError(state);
  showAge(!state.cluster);
  drawCharts();
}

getElement("window").addEventListener("change", drawCharts);
refreshPage();
