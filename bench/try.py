"""For an experiment only. try.py setup | try.py run VARIANT...: the small size, on two farms side by side."""
import json, os, subprocess, sys, threading, time, hashlib
F = os.path.abspath("build/ferry")
HALF = os.cpu_count() // 2
def sh(side, *args, env=None, wait=True):
    command = ["taskset", "-c", f"{side * HALF}-{side * HALF + HALF - 1}", F, *map(str, args)]
    p = subprocess.Popen(command, env=os.environ | (env or {}), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if wait:
        try:
            return p.wait(100)
        except subprocess.TimeoutExpired:
            p.kill()
    return p
def farm(side): return os.path.abspath(f"farm{side}")
def up(side, variant):
    replicas = "2%" if "two" in variant else "on"
    options = ("farm", "up", "--dir", farm(side), "--workers", 16, "--worker-memory", "192MB", "--replicas", replicas)
    if sh(side, *options, "--cgroup", env={"FERRY_TRY": variant}) != 0:
        print("no cgroup")
        sh(side, *options, env={"FERRY_TRY": variant})
def down(side): sh(side, "farm", "down", "--dir", farm(side))
def setup(side):
    up(side, "")
    sh(side, "generate", "harbor", "--size", "2GB", "--triangles", "20M", "--name", "h", "--farm", farm(side) + "/farm.json")
    time.sleep(5)
    down(side)
def frame(side, shot, spp, seed, *more, name="a", wait=True):
    out = f"{farm(side)}-{name}"
    if os.path.exists(out + ".json"): os.remove(out + ".json")
    p = sh(side, "submit", "h", "--farm", farm(side) + "/farm.json", "--shot", shot, "--resolution", "960x540", "--spp", spp,
           "--seed", seed, "--artist", name, *more, "-o", out + ".exr", "--stats", out + ".json", wait=wait)
    return stats(out) if wait else (p, out)
def stats(out):
    return json.load(open(out + ".json")) if os.path.exists(out + ".json") else {"wall_s": 99, "replica_bytes": 0, "texture_bytes": 0, "peak_worker_bytes": 0}
def run(side, variants):
    while variants:
        variant = variants.pop(0)
        up(side, variant)
        time.sleep(1)
        runs = [frame(side, *f) for f in (("waterfront", 16, 1), ("waterfront", 16, 2), ("aerial", 16, 1), ("market", 4, 1))]
        p, out = frame(side, "market", 6, 2, name="b", wait=False)
        time.sleep(1)
        drafts = [frame(side, "aerial", 16, 3, "--crop", "400,200,560,320"), frame(side, "street", 1, 3)]
        p.wait()
        runs.append(stats(out))
        digest = hashlib.md5(open(out + ".exr", "rb").read()).hexdigest()[:4]
        down(side)
        print(f"{variant:22}", *(f"{r['wall_s']:.1f}" for r in runs), "drafts", *(f"{r['wall_s']:.1f}" for r in drafts),
              f"MB {sum(r['replica_bytes'] for r in runs) / 1e6:.0f} tex {sum(r['texture_bytes'] for r in runs) / 1e6:.0f} peak {max(r['peak_worker_bytes'] for r in runs) / 2**20:.0f}", digest, flush=True)
variants = sys.argv[2:]
work = setup if sys.argv[1] == "setup" else lambda side: run(side, variants)
threads = [threading.Thread(target=work, args=(side,)) for side in (0, 1)]
for t in threads: t.start()
for t in threads: t.join()
