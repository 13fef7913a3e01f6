#include "cli/ops/local_farm/local_farm.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "base/error.h"
#include "base/system/installation.h"
#include "base/system/resources.h"
#include "cli/ops/etcd/warden.h"
#include "cli/ops/local_farm/etcd_members.h"
#include "cli/ops/local_farm/farm_plan.h"
#include "cli/ops/local_farm/memory_cgroup.h"
#include "cli/ops/local_farm/processes.h"
#include "cli/ops/local_farm/readiness.h"
#include "cli/ops/private_folders.h"
#include "cli/ops/signals.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr const char* kIdentityFile = ".ferry-identity";
constexpr auto kGrace = 3s;
constexpr auto kStartTimeout = 60s;
constexpr auto kStartTimeoutPerWorker = 200ms;
constexpr auto kPollGap = 50ms;
constexpr int kMaxStarts = 3;
constexpr uint64_t kQuotedBytes = 1500;

// Another program bound one of the ports between our look and our process's start.
struct PortTaken : Failure {
  using Failure::Failure;
};

// One `up` or `down` at a time: the others wait their turn.
File lock_farm(const fs::path& dir) {
  for (const auto deadline = Clock::now() + 2 * kStartTimeout; Clock::now() < deadline;) {
    if (std::optional<File> lock = try_lock_folder(dir)) return std::move(*lock);
    std::this_thread::sleep_for(kPollGap);
  }
  throw RefusedForNow("{}: another `ferry farm` is at work there", dir.string());
}

FarmSettings changed(const FarmSettings& before, const FarmChanges& changes) {
  const FarmSettings after{changes.workers.value_or(before.workers),
                           changes.worker_memory.value_or(before.worker_memory),
                           changes.worker_threads.value_or(before.worker_threads),
                           changes.replicas.value_or(before.replicas),
                           changes.cgroups.value_or(before.cgroups),
                           changes.secure || before.secure,
                           changes.copies.value_or(before.copies),
                           changes.store.value_or(before.store),
                           changes.outputs.value_or(before.outputs)};
  if (after.secure != before.secure && before.workers > 0) {
    throw BadInput("--secure: this farm's etcd was founded without TLS; use another folder");
  }
  if (after.workers < before.workers) {
    throw BadInput(
        "--workers: this farm has {}, and its data is spread over all of them; use "
        "another folder for a smaller one",
        before.workers);
  }
  return after;
}

void remove_cgroups(const FarmRecord& farm) {
  for (const FarmProcess& process : farm.processes) {
    if (!process.cgroup.empty()) remove_memory_cgroup(process.cgroup);
  }
}

// An etcd member starts with its command, and goes on as etcd.
bool runs_as(const Command& command, const FarmProcess& process) {
  if (command == process.command) return true;
  const Command signature = etcd_signature(process.name, process.data_dir);
  return process.role == "etcd" && command.size() > signature.size() &&
         std::equal(signature.begin(), signature.end(), command.begin() + 1);
}

bool is_warden_of(const Command& command, const FarmProcess& process) {
  return command.size() == process.command.size() + 2 && command.end()[-2] == Warden::kOption &&
         std::equal(process.command.begin() + 1, process.command.end(), command.begin() + 1);
}

// It is drawn when a farm is founded. Those of earlier releases have none.
std::string identity_of(const fs::path& dir) {
  return fs::exists(dir / kIdentityFile) ? std::string(text_of(read_file(dir / kIdentityFile)))
                                         : "";
}

void require_a_store_of_its_own(const FarmRecord& farm, const fs::path& dir) {
  const std::string& store = farm.settings.store;
  if (farm.dir == dir || store.empty()) return;
  const std::optional<FarmRecord> original = FarmRecord::find(farm.dir);
  if (!original || identity_of(farm.dir) != identity_of(dir)) return;
  std::error_code absent;
  if (original->settings.store != store && !fs::equivalent(original->settings.store, store, absent))
    return;
  throw BadInput(
      "{} is a copy of the farm in {}, and each would delete from {} what the other needs; give "
      "this one a copy of that store with --store, or remove the other farm",
      dir.string(), farm.dir, store);
}

// By their commands, since anyone may have restarted one, and its old pid may be a stranger's now.
size_t stop_processes(const FarmRecord& farm, const fs::path& dir) {
  const bool is_a_copy = farm.dir != dir && fs::exists(FarmRecord::path_in(farm.dir));
  // A copy of a farm, and one that was moved, have another's commands. Their logs tell them apart.
  const auto find_own = [&](const auto& is_wanted) {
    std::vector<RunningProcess> running = find_running(is_wanted);
    std::erase_if(running, [&](const RunningProcess& process) {
      const fs::path home = process.log().parent_path().parent_path();
      if (home.empty() || !FarmRecord::find(home)) return is_a_copy;
      if (farm.dir != dir) return home != dir;
      // The log may be reached through another mount of this folder.
      return read_file(FarmRecord::path_in(home)) != read_file(FarmRecord::path_in(dir));
    });
    return running;
  };
  size_t count = 0;
  for (const bool etcd : {false, true}) {
    const std::vector<RunningProcess> running = find_own([&](const Command& command) {
      return std::ranges::any_of(farm.processes, [&](const FarmProcess& process) {
        return (process.role == "etcd") == etcd && runs_as(command, process);
      });
    });
    // etcd has synced all that it acknowledged, and would spend seconds looking for a successor.
    stop_all(running, etcd ? 0s : kGrace);
    count += running.size();
  }
  const auto is_a_warden = [&](const Command& command) {
    return std::ranges::any_of(
        farm.processes, [&](const FarmProcess& process) { return is_warden_of(command, process); });
  };
  stop_all(find_own(is_a_warden), kGrace);
  if (!is_a_copy) remove_cgroups(farm);
  return count;
}

// A member that was killed a moment ago may not have let go yet.
void wait_for_etcd_addresses(const FarmRecord& farm) {
  const auto deadline = Clock::now() + kGrace;
  for (const std::string& peer : farm.etcd_peers) {
    for (; !can_listen_on(HostPort::parse(peer)); std::this_thread::sleep_for(kPollGap)) {
      if (Clock::now() < deadline) continue;
      throw Failure("another program listens on {}, from which this farm's etcd cannot move", peer);
    }
  }
}

// Whole lines.
std::string end_of_log(const FarmProcess& process) {
  const File log = File::open(process.log);
  const uint64_t size = log.size();
  Bytes tail(std::min(size, kQuotedBytes));
  log.read_at(size - tail.size(), tail);
  std::string text(text_of(tail));
  if (text.ends_with('\n')) text.pop_back();
  return tail.size() < size ? text.substr(text.find('\n') + 1) : text;
}

std::string explain(const Holdup& holdup) {
  return fmt::format("the farm did not start: {} {}. The end of {}:\n{}", holdup.process.name,
                     holdup.what, holdup.process.log, end_of_log(holdup.process));
}

void check_that_all_live(const FarmRecord& farm) {
  for (const FarmProcess& process : farm.processes) {
    const std::optional<std::string> ending =
        process.pid != 0 ? ending_of(process.pid) : std::nullopt;
    if (!ending) continue;
    const std::string message = explain({process, *ending});
    if (message.find("ddress already in use") != std::string::npos) throw PortTaken("{}", message);
    throw Failure("{}", message);
  }
}

void wait_out(const std::function<std::optional<Holdup>()>& look, const FarmRecord& farm,
              const std::atomic<bool>& interrupted) {
  const auto deadline =
      Clock::now() + kStartTimeout + kStartTimeoutPerWorker * farm.settings.workers;
  for (;; std::this_thread::sleep_for(kPollGap)) {
    const std::optional<Holdup> holdup = look();
    check_that_all_live(farm);
    if (interrupted) throw Failure("interrupted");
    if (!holdup) return;
    if (Clock::now() > deadline) throw Failure("{}", explain(*holdup));
  }
}

// When the workers have many threads for each core, they are given so low a priority that all those
// on a core together weigh as much as one coordinator or etcd member. That needs no privilege.
int worker_niceness(const FarmSettings& settings) {
  constexpr double kCrowded = 4;
  constexpr double kWeightPerStep = 1.25;
  constexpr int kMostNiceness = 19;
  cpu_set_t cores{};
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return 0;
  const double threads_per_core =
      static_cast<double>(settings.workers) * settings.worker_threads / CPU_COUNT(&cores);
  if (threads_per_core <= kCrowded) return 0;
  int niceness = 0;
  for (double weight = threads_per_core; weight > 1 && niceness < kMostNiceness; ++niceness)
    weight /= kWeightPerStep;
  return niceness;
}

void start_processes(FarmRecord& farm) {
  std::atomic<bool> interrupted = false;
  std::promise<void> settled;
  const OnInterruption take_back([&] {
    interrupted = true;
    settled.get_future().wait();
  });
  std::vector<RunningProcess> started;
  const auto start = [&](FarmProcess& process) {
    if (!process.cgroup.empty()) make_memory_cgroup(process.cgroup, farm.settings.worker_memory);
    fs::create_directories(process.data_dir);
    if (farm.settings.secure) close_folder(process.data_dir);
    process.pid =
        start_detached(process, process.role == "worker" ? worker_niceness(farm.settings) : 0);
    if (const auto running = RunningProcess::with_pid(process.pid)) started.push_back(*running);
  };
  try {
    prepare_etcd(farm);
    // Before any of them starts, so that `down` can find them even if we are killed.
    farm.write();
    for (FarmProcess& process : farm.processes) start(process);
    farm.write();
    wait_out([&] { return find_etcd_holdup(farm); }, farm, interrupted);
    note_etcd_formed(farm);
    wait_out([&] { return find_holdup(farm); }, farm, interrupted);
  } catch (...) {
    stop_all(started, 0s);
    remove_cgroups(farm);
    settled.set_value();
    throw;
  }
  settled.set_value();
}

}  // namespace

FarmRecord start_local_farm(const fs::path& folder, const FarmChanges& changes) {
  if (!changes.workers && !fs::exists(FarmRecord::path_in(folder))) {
    throw BadInput("{} holds no farm yet, so --workers is needed", folder.string());
  }
  fs::create_directories(folder / "logs");
  const fs::path dir = fs::canonical(folder);
  const File lock = lock_farm(dir);
  FarmRecord farm = FarmRecord::read(dir).value_or(FarmRecord{dir});
  if (farm.processes.empty() && has_etcd_formed(farm)) {
    throw BadInput(
        "{} has a farm's data, but not its farm.json, which has etcd's address; put that back, or "
        "use another folder",
        dir.string());
  }
  const FarmSettings before = farm.settings;
  farm.settings = changed(before, changes);
  if (changes.outputs && changes.outputs->starts_with('/'))
    fs::create_directories(*changes.outputs);
  if (farm.settings.secure) make_only_private_files();
  if (farm.processes.empty())
    write_file_atomically(dir / kIdentityFile, bytes_of(to_hex(draw_secret())));
  require_a_store_of_its_own(farm, dir);
  if (changes.store && changes.store->starts_with('/')) fs::create_directories(*changes.store);
  stop_processes(farm, dir);
  if (farm.settings.secure) {
    // Earlier releases left these open, and so may whoever copied the farm or its store.
    close_folder(dir / "logs");
    close_store(before.store);
    close_store(farm.settings.store);
  }
  wait_for_etcd_addresses(farm);
  farm.dir = dir;

  raise_open_file_limit();
  std::signal(SIGCHLD, SIG_DFL);  // Were it ignored, we could not learn how a child ended.
  for (int start = 1;; ++start) {
    const PortBlocks ports(ports_needed(farm.settings), farm.port_blocks);
    plan_farm(farm, own_program(), ports);
    try {
      start_processes(farm);
      return farm;
    } catch (const PortTaken&) {
      if (start == kMaxStarts) throw;
      farm.port_blocks.clear();
    }
  }
}

size_t stop_local_farm(const fs::path& folder) {
  if (!fs::exists(FarmRecord::path_in(folder))) {
    throw BadInput("{} holds no farm: it has no farm.json", folder.string());
  }
  const fs::path dir = fs::canonical(folder);
  const File lock = lock_farm(dir);
  return stop_processes(FarmRecord::read(dir).value(), dir);
}

}  // namespace ferry
