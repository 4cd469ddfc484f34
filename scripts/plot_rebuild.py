#!/usr/bin/python3
"""Plots reports of `dcfs bench ride-through --json` for docs/user/performance.md. Needs python3-matplotlib."""

import argparse
import json
import math
from pathlib import Path
from typing import Any

import matplotlib  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]

Report = dict[str, Any]

SHADED_PHASES = {
    "checkpoint": ("tab:orange", ["healthy_checkpoint", "failure_checkpoint", "rebuild_checkpoint"]),
    "restore": ("tab:green", ["healthy_restore", "rebuild_restore"]),
}


def plot_timeline(report: Report) -> Figure:
    """Plots reader latency and the stripes that lack a piece, for each second of one run."""
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    latency_axes, stripe_axes = figure.subplots(2, sharex=True)
    entries = [entry for entry in report["timeline"] if entry["second"] >= report["phases"]["healthy"]["begin_seconds"]]
    for key, label in (("p99_ms", "p99"), ("p50_ms", "p50")):
        latency_axes.plot([entry["second"] + 0.5 for entry in entries], [entry[key] for entry in entries], label=label)
    for label, (color, names) in SHADED_PHASES.items():
        for name in names:
            phase = report["phases"][name]
            legend_label = label if name == names[0] else None
            latency_axes.axvspan(
                phase["begin_seconds"], phase["end_seconds"], color=color, alpha=0.2, linewidth=0, label=legend_label
            )
    latency_axes.set(ylabel="Reader latency, ms", ylim=(0, None))
    latency_axes.legend(ncols=4, loc="lower center", bbox_to_anchor=(0.5, 1), frameon=False)
    stripe_counts = [entry.get("one_piece_lost", math.nan) + entry.get("two_pieces_lost", 0) for entry in entries]
    stripe_axes.plot([entry["second"] for entry in entries], stripe_counts, color="tab:red")
    stripe_axes.set(xlabel="Seconds since the server went silent", ylabel="Stripes at risk", ylim=(0, None))
    return figure


def plot_scaling(reports: list[Report]) -> Figure:
    """Plots the rebuild time and its bandwidth limit against the number of servers."""
    figure = Figure(figsize=(5, 3.5), layout="constrained")
    axes = figure.subplots()
    reports = sorted(reports, key=lambda report: int(report["servers"]))
    server_counts = [report["servers"] for report in reports]
    axes.loglog(server_counts, [report["rebuild_seconds"] for report in reports], "o-", base=2, label="measured")
    axes.plot(server_counts, [report["limit_seconds"] for report in reports], "--", label="bandwidth limit")
    axes.set(xlabel="Servers", ylabel="Rebuild time, s")
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter("{x:g}")
    axes.legend()
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["timeline", "scaling"], help="timeline uses only the first report")
    parser.add_argument("output_path", type=Path, help="an .svg or .png file")
    parser.add_argument("report_paths", type=Path, nargs="+")
    arguments = parser.parse_args()
    reports = [json.loads(path.read_text()) for path in arguments.report_paths]
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "dcfs"})
    figure = plot_timeline(reports[0]) if arguments.kind == "timeline" else plot_scaling(reports)
    figure.savefig(arguments.output_path, metadata={"Date": None})


if __name__ == "__main__":
    main()
