#!/usr/bin/env python3
# Trigger: an agent's machine is suspended, clocks and all, for 15 s, and wakes without its network. It records a
#   config line, which goes to the spool. The process is restarted, the network returns, and the spool is sent.
# Expected (P112, P65): the span is a gap or is not vouched for, so a time in a complete answer is right to 100 ms.
# Got: no gap. A complete `tuples` lists the line as live 14 s before it was made.
# Control: the network returns before the restart.
# It needs a C compiler, for a library that takes the suspended time out of the monotonic clock.
import signal
import struct
import subprocess
import time

import clients_lib
from clients_lib import *

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *lost;
__attribute__((constructor)) static void begin(void) {
  lost = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LOST_SECONDS"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (lost && clock == CLOCK_MONOTONIC) time->tv_sec -= *lost;
  return result;
}
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *end) {
  static int (*real)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  struct timespec later = {end->tv_sec + (lost ? *lost : 0), end->tv_nsec};
  return real(condition, mutex, &later);
}
"""
SUSPENDED = 15


def check():
    cluster, cable, spool, lost = Cluster(), Cable(), f"{WORK}/spool", f"{WORK}/lost"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", f"{WORK}/clock.so", "-ldl"],
        input=SHIM.encode(),
        check=True,
    )
    open(lost, "wb").write(bytes(8))
    program = Program("""
      Agent agent = Agent.connect(Path.of(args[0]), new AgentOptions().spool(Path.of(args[1]), 8 << 20));
      Device config = agent.device("config");
      if (args[2].equals("again")) {
        say(agent.flush(Duration.ofSeconds(60))); hear();
        return;
      }
      config.insert(Tuple.of("deny", Map.of("name", "old"), Map.of()), new Source.Line("acl.conf", 1, "", "", ""));
      say(agent.flush(Duration.ofSeconds(30))); hear();
      config.insert(Tuple.of("deny", Map.of("name", "new"), Map.of()), new Source.Line("acl.conf", 2, "", "", ""));
      Thread.sleep(3000);
      config.insert(Tuple.of("permit", Map.of("name", "web"), Map.of()), new Source.Line("acl.conf", 3, "", "", ""));
      while (agent.stats().memoryBytes() > 0) Thread.sleep(100);
      say("spooled"); hear();
      say(agent.flush(Duration.ofSeconds(30))); hear();""")
    clients_lib.ENV.update(LD_PRELOAD=f"{WORK}/clock.so", LOST_SECONDS=lost)
    first = program.start(cluster.behind(cable), spool, "first")
    del clients_lib.ENV["LD_PRELOAD"]
    need(first.hear() == "true", "flush")
    time.sleep(2)
    first.process.send_signal(signal.SIGSTOP)
    frozen = time.time()
    cable.cut()
    time.sleep(SUSPENDED)
    with open(lost, "r+b") as file:
        file.write(struct.pack("l", SUSPENDED))
    first.process.send_signal(signal.SIGCONT)
    made = time.time()
    first.tell()
    first.hear()
    if CONTROL:
        cable.mend()
        first.tell()
        first.hear()
        time.sleep(3)
    first.kill()
    need(program.start(cluster.folder, spool, "again").hear() == "true", "the spool was not sent")

    print(
        [
            (line["incarnation"], line["op"], line["time"][11:23])
            for line in cluster.export("config")
        ]
    )
    listing = cluster.get("/v1/tuples", device="config", relation="deny", until=stamp(frozen + 1))[
        1
    ]
    listed = '"new"' in json.dumps(listing["records"])
    return listing["complete"] and listed, (
        f"the line was made at {stamp(made)[11:23]}; tuples at {stamp(frozen + 1)[11:23]} has"
        f" complete={listing['complete']}, missing={listing['missing']}, and lists it: {listed}"
    )


main(check)
