"""The network, the channels and the clients' jobs of one seed."""

import csv
import subprocess

from video import FPS, GOP_SIZE, PACKET_SIZE, SOURCES, load_clip

SCARCE_SITE, SCARCE_TRUNK_MBPS = "scarce", 3
LOW_CHANNELS, HIGH_CHANNEL = [f"low-{index}" for index in range(9)], "high"
SLOWDOWNS = ("throttle", "slow")


def read_tables(directory):
    names = ("sites", "nodes", "trunks", "channels")
    return {name: list(csv.DictReader((directory / f"{name}.csv").read_text().splitlines())) for name in names}


def write_tables(directory, tables):
    directory.mkdir(exist_ok=True)
    for name, rows in tables.items():
        with (directory / f"{name}.csv").open("w") as file:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(rows)
    (directory / "demand.csv").write_text("time_s,channel,edge,viewers\n")


def create_network(options, generator):
    """Return the tables and the publishers. A site behind one narrow trunk tests priorities."""
    directory = options.output_directory / "generated"
    subprocess.run([options.relaytree, "generate", options.network, directory, f"--seed={options.seed}"], check=True)
    tables = read_tables(directory)
    origins = [row["node"] for row in tables["nodes"] if row["role"] == "origin"]
    tables["sites"] += [tables["sites"][0] | {"site": site} for site in (SCARCE_SITE, "scarce-cloud")]
    tables["nodes"] += [tables["nodes"][-1] | {"node": f"scarce-{index}", "site": SCARCE_SITE} for index in (1, 2)]
    tables["nodes"].append(tables["nodes"][0] | {"node": "origin-scarce", "site": "scarce-cloud"})
    trunk = {"source_site": "scarce-cloud", "target_site": SCARCE_SITE, "capacity_mbps": SCARCE_TRUNK_MBPS}
    tables["trunks"].append(tables["trunks"][0] | trunk)
    tables["channels"], publishers, first_port = [], [], generator.randrange(20000, 26000)
    names = [f"c{index}" for index in range(options.channel_count)]
    for index, name in enumerate([*names, *LOW_CHANNELS, HIGH_CHANNEL]):
        clip = generator.randrange(len(SOURCES)) if name in names else 0
        sizes = [(len(packets) + 1) * PACKET_SIZE for packets in load_clip(clip)]
        mean_size, keyframe_sizes = sum(sizes) / len(sizes), sizes[::GOP_SIZE]
        row = {"channel": name, "origin": origins[index % len(origins)] if name in names else "origin-scarce"}
        row.update(bitrate_kbps=round(mean_size * FPS / 125), fps=FPS, keyframe_interval_s=GOP_SIZE / FPS)
        row.update(keyframe_ratio=round(sum(keyframe_sizes) / len(keyframe_sizes) / mean_size, 1), backup_origin="")
        row.update(priority=5 * (name == HIGH_CHANNEL), input_url="", backup_input_url="")
        if name in names and (index % 3 != 2 or row["origin"] == origins[0]):  # `drain` requires a backup.
            row["backup_origin"] = generator.choice([origin for origin in origins if origin != row["origin"]])
        common = {"channel": name, "clip": clip, "first_picture": generator.randrange(15) * GOP_SIZE}
        common["protocol"] = ("https", "udp", "https", "rtp", "https")[index % 5]
        for origin, column, delay_s in ((row["origin"], "input_url", 0), (row["backup_origin"], "backup_input_url", 2)):
            if origin:
                publisher = common | {"index": len(publishers), "origin": origin, "port": first_port + len(publishers)}
                publishers.append(publisher | {"phase_s": delay_s + generator.uniform(0, 2)})
                if common["protocol"] != "https":
                    row[column] = f"{common['protocol']}://127.0.0.1:{publisher['port']}"
        tables["channels"].append(row)
    return tables, publishers


def create_viewer_jobs(options, tables, generator):
    """Return (start_s, method name, edge, channel, arguments...) for each viewer. Popularity follows Zipf's law."""
    edges = [row["node"] for row in tables["nodes"] if row["role"] == "edge" and row["site"] != SCARCE_SITE]
    channels = [f"c{index}" for index in range(options.channel_count)]
    weights = [1 / (1 + index) ** 0.9 for index in range(len(channels))]
    jobs = []

    def add_job(start_s, method_name, *arguments, edge=None, channel=None):
        channel = channel or generator.choices(channels, weights)[0]
        jobs.append((start_s, method_name, edge or generator.choice(edges), channel, *arguments))

    for _ in range(options.viewer_count):
        query = {"viewers": generator.choice([1, 1, 3, 20, 500])}
        add_job(generator.uniform(5, 17), "follow_channel", query, generator.random() < 0.3)
    for edge in generator.sample(edges, len(edges) // 2):  # A flash crowd on the least watched channel.
        add_job(generator.uniform(19, 25), "follow_channel", {"viewers": 500}, False, edge=edge, channel=channels[-1])
    for edge in generator.sample(edges, options.worker_edge_count):  # Above 25 HTTPS viewers, an edge starts workers.
        for _ in range(35):
            add_job(generator.uniform(5, 17), "follow_channel", {}, False, edge=edge)
    for _ in range(options.viewer_count // 40 + 2):
        add_job(generator.uniform(8, 17), "follow_channel", {}, False, "frames", generator.uniform(3, 6))
        add_job(generator.uniform(8, 17), "follow_channel", {}, False, "stream.ts")
        for _ in range(2):
            add_job(generator.uniform(10, 17), "play_hls", channel=generator.choice(channels[:8]))
    for _ in range(max(options.viewer_count * 2, round(options.max_duration_s * 2))):
        query = {"start": "keyframe"} if generator.random() < 0.5 else {}
        add_job(
            generator.uniform(8, options.max_duration_s),
            "request_stream",
            query,
            generator.random() < 0.5,
            generator.uniform(0.5, 6),
        )
    for index, channel in enumerate(LOW_CHANNELS):
        add_job(6 + index * 1.5, "follow_channel", {}, False, edge=f"scarce-{1 + index % 2}", channel=channel)
    add_job(25, "follow_channel", {}, False, edge="scarce-1", channel=HIGH_CHANNEL)
    return jobs
