#!/usr/bin/env python3
"""Runs a scenario, and says where its recorders' CPU went in some windows of time.

Usage: profile.py libasyncProfiler.so FROM-TO[,FROM-TO...] ARGUMENTS_OF_SIM_RUN...
Times are seconds of the scenario. The youngest recorder is profiled.
"""
import collections, glob, os, re, subprocess, sys, tempfile, threading, time

library, windows, *arguments = sys.argv[1:]
run = subprocess.Popen(["./fabricwise", "sim", "run", *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def stats(pattern):
    for path in glob.glob(pattern):
        try:
            number, name, rest = re.match(r"(\d+) \((.*)\) (.*)", open(path).read()).groups()
            yield int(number), name, rest.split()
        except OSError:
            pass


def recorders():
    """Those that descend from the run, oldest first."""
    family = [run.pid]
    for pid, _, fields in sorted(stats("/proc/[0-9]*/stat"), key=lambda each: int(each[2][19])):
        if int(fields[1]) in family:
            family.append(pid)
    return [pid for pid in family if any(name == "store-sealer" for _, name, _ in stats(f"/proc/{pid}/task/*/stat"))]


def ticks():
    return {
        (pid, thread, re.sub(r"[-# ]*\d+.*", "", name)): int(fields[11]) + int(fields[12])
        for pid in recorders()
        for thread, name, fields in stats(f"/proc/{pid}/task/*/stat")
    }


def profiler(pid, order):
    jcmd = os.environ["JAVA_HOME"] + "/bin/jcmd"
    subprocess.run([jcmd, str(pid), "JVMTI.agent_load", library, f'"{order}"'], capture_output=True)


def show(title, counts, seconds, most):
    top = " ".join(f"{name}={count / seconds:.1f}" for name, count in counts.most_common(most))
    print(f"{title} {sum(counts.values()) / seconds:.0f}: {top}", flush=True)


for line in run.stdout:
    print(line, end="", flush=True)
    if line.startswith("running for"):
        break
threading.Thread(target=lambda: [print(line, end="", flush=True) for line in run.stdout]).start()
began = time.time()
for window in windows.split(","):
    start, end = map(int, window.split("-"))
    time.sleep(max(0, began + start - time.time()))
    before, youngest = ticks(), recorders()[-1]
    profiler(youngest, "start,event=itimer,interval=2ms,threads")
    time.sleep(max(0, began + end - time.time()))
    everyone, one, inside = (collections.Counter() for _ in range(3))
    for key, count in ticks().items():
        everyone[key[2]] += count - before.get(key, 0)
        one[key[2]] += count - before.get(key, 0) if key[0] == youngest else 0
    with tempfile.NamedTemporaryFile("r") as stacks:
        profiler(youngest, f"stop,collapsed,file={stacks.name}")
        for line in open(stacks.name):
            stack, count = line.rsplit(" ", 1)
            for frame in set(re.findall(r"io/fabricwise/[a-z/]*([\w$]+\.[a-zA-Z<>]+)(?:;|$)", stack)):
                inside[frame] += int(count) / 5
    show(f"{window} s, % of a core, all", everyone, end - start, 14)
    show("youngest", one, end - start, 10)
    show("its methods with their callees", inside, end - start, 75)
sys.exit(run.wait())
