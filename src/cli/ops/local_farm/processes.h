#pragma once

#include <chrono>
#include <functional>
#include <span>

#include "cli/ops/local_farm/farm_record.h"

namespace ferry {

// Starts a child in a session of its own, in its cgroup if it has one, with its output added to its
// log and no other descriptor of ours. If the program cannot be run, the child says so and ends.
//
// With a `niceness` it has a lower priority, and only a process group of its own. Linux may share
// the cores equally among sessions, whatever the priorities inside them.
pid_t start_detached(const FarmProcess& process, int niceness);

// How a child ended, or nothing if it has not.
std::optional<std::string> ending_of(pid_t child);

// A process on this machine. It is never confused with a later one that is given the same pid.
struct RunningProcess {
  static std::optional<RunningProcess> with_pid(pid_t pid);

  // False once the process has released its files and ports, though it may be waiting to be reaped.
  bool is_there() const;
  // Where the file of its standard error is now. It is empty if that cannot be seen.
  std::filesystem::path log() const;
  void signal(int number) const;

  pid_t pid = 0;
  uint64_t start_time = 0;
};

// Returns the command as it was typed, or an empty one if there is no such process.
Command command_of(pid_t pid);

// Returns the processes whose commands match, whoever started them.
std::vector<RunningProcess> find_running(const std::function<bool(const Command&)>& is_wanted);

// Asks them to end, even if they are stopped, kills those that take longer than `grace`, and waits
// for all to go. Throws Failure if one will not.
void stop_all(std::span<const RunningProcess> processes, std::chrono::milliseconds grace);

}  // namespace ferry
