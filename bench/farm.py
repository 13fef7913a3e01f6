"""Renders the harbor at a named size on a farm, checks each image against the reference renderer,
and prints the figures of both. It exits 1 if an image differs or the kernel killed a worker."""

import harbor_bench
from harbor_bench import SHOT_HELP, Frame


def parse_options():
    parser = harbor_bench.make_parser(__doc__)
    add = parser.add_argument
    add("--shot", nargs="+", action="extend", help=SHOT_HELP + " (default: waterfront)")
    add("--repeats", type=int, default=1, help="frames of each shot; 0 takes only the references")
    add("--farm", help="use this farm, which is up, in place of a local one")
    return harbor_bench.parse_options(parser)


def measure(bench):
    options = bench.options
    frames = [Frame.parse(text, options) for text in options.shot or ["waterfront"]]
    figures = {"reference": bench.take_references(frames), "farm": {}, "cgroups": {}}

    def render_on(farm):
        for frame in frames:
            runs = [bench.render_on_farm(frame, farm) for _ in range(options.repeats)]
            figures["farm"][str(frame)] = runs

    if options.repeats and options.farm:
        figures["generate_s"] = bench.generate_on(options.farm)
        render_on(options.farm)
    elif options.repeats:
        with bench.local_farm() as farm:
            figures["generate_s"] = bench.generate_on(farm.file)
            bench.settle(farm)
            render_on(farm.file)
            figures["cgroups"] = {} if options.no_cgroup else farm.cgroup_figures()
    return figures


def with_ratios(stats):
    ratios = {
        "paths_a_cpu_second": ("paths", "cpu_s"),
        "rays_a_path": ("rays", "paths"),
        "hops_a_path": ("hops", "paths"),
        "bytes_a_hop": ("ray_bytes", "hops"),
        "hops_a_message": ("hops", "messages"),
    }
    known = {name: (a, b) for name, (a, b) in ratios.items() if a in stats and stats.get(b)}
    return stats | {name: stats[a] / stats[b] for name, (a, b) in known.items()}


def shown(key, value):
    if value is None or isinstance(value, bool):
        return {None: "", True: "yes", False: "NO"}[value]
    if key.endswith("_bytes"):
        return f"{value / (1 << 20):,.1f} MB"
    return f"{value:,.2f}" if isinstance(value, float) and value < 1e4 else f"{value:,.0f}"


def report(figures):
    if figures.get("generate_s"):
        print(f"Generated on the farm in {figures['generate_s']:.1f} s.")
    for frame, reference in figures["reference"].items():
        runs = figures["farm"].get(frame, [])
        columns = [with_ratios(stats) for stats in (reference, *runs)]
        titles = ["reference", *(f"farm {number}" for number, _ in enumerate(runs, 1))]
        print(f"\n{frame}\n{'':20}" + "".join(f"{title:>16}" for title in titles))
        for key, value in columns[-1].items():
            if key != "job" and not isinstance(value, dict):
                print(f"{key:20}" + "".join(f"{shown(key, c.get(key)):>16}" for c in columns))
    peaks = [group["peak_bytes"] for group in figures["cgroups"].values()]
    kills = sum(group["oom_kills"] for group in figures["cgroups"].values())
    if peaks:
        least, most = (shown("peak_bytes", peak) for peak in (min(peaks), max(peaks)))
        print(f"\nThe workers' cgroups peaked at {least} to {most}, with {kills} OOM kills.")
    return kills == 0 and all(run["same_bits"] for runs in figures["farm"].values() for run in runs)


if __name__ == "__main__":
    harbor_bench.run(parse_options(), measure, report)
