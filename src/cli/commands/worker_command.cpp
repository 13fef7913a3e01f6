#include <malloc.h>
#include <sys/prctl.h>

#include <fstream>
#include <thread>

#include "base/system/loader_pages.h"
#include "base/system/resources.h"
#include "base/system/settled_bytes.h"
#include "cli/commands/commands.h"
#include "cli/ops/private_folders.h"
#include "cli/ops/restart.h"
#include "cli/ops/signals.h"
#include "cli/options/node_options.h"
#include "cli/options/options.h"
#include "client/finishing/block_denoiser.h"
#include "client/finishing/denoiser.h"
#include "harbor/plan/harbor_plan.h"
#include "net/tcp_transport.h"
#include "protocol/memory_budget.h"
#include "protocol/probe/kernel_probe.h"
#include "store/local_disk.h"
#include "worker/worker.h"

namespace ferry {
namespace {

constexpr Duration kTimeForGoodbye = 500ms;

struct WorkerCommand {
  NodeOptions node{.listen = {"127.0.0.1", 7410}};
  std::string data_dir;
  std::vector<std::string> coordinators;
  // `cgroup` keeps the worker's cap equal to the one that the kernel enforces, so that the two
  // cannot be set apart by mistake. It is not the default because a worker may have no such limit.
  // Choose it under systemd, Slurm or a container. See
  // journal/deployment.md.
  std::optional<uint64_t> memory = 512 * kMegabyte;  // If empty, the cgroup's limit is used.
  ThreadsOption threads;
  std::string domain = own_host_name();
  std::chrono::seconds notice = 25s;  // Within the 30 s that most clouds and Kubernetes give.
};

// Under a hard cap, memory that is freed must be usable again, by any thread and for any purpose.
void tune_allocator(int threads, uint64_t memory) {
  // Free space in one arena is of no use to the threads of another.
  mallopt(M_ARENA_MAX, 1 + threads / 4);
  // Sets malloc's mmap threshold, so that batches of rays come from the heap and regions are
  // mapped. By default the threshold rises to the largest block that was ever freed, and regions
  // then leave holes in the heap. But a chunk of a replica passes through several buffers, and each
  // fresh mapping costs hundreds of page faults. A large worker can afford to keep those in the
  // heap.
  constexpr uint64_t kLargeWorker = 2 * kGigabyte;
  const int least_mapped = memory < kLargeWorker ? 256 * kKilobyte : 4 * kMegabyte;
  mallopt(M_MMAP_THRESHOLD, least_mapped);
  mallopt(M_TRIM_THRESHOLD, 8 * least_mapped);
  // A huge page makes 2 MB resident as soon as one byte is touched, so only memory that asks for
  // huge pages should get them. Before Linux 6.18 a process cannot request that, and may have to go
  // without any.
  constexpr unsigned long kExceptAdvised = 2;
  std::string setting;
  std::getline(std::ifstream("/sys/kernel/mm/transparent_hugepage/enabled"), setting);
  if (setting.find("[madvise]") == std::string::npos &&
      prctl(PR_SET_THP_DISABLE, 1, kExceptAdvised, 0, 0) != 0)
    prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  SettledBytes::allow_huge_pages(memory);
}

uint64_t memory_cap(const WorkerCommand& command) {
  const std::optional<uint64_t> limit = cgroup_memory_limit();
  if (command.memory || limit)
    return std::min(command.memory.value_or(UINT64_MAX), limit.value_or(UINT64_MAX));
  throw BadInput(
      "--memory: no cgroup limits this process; set MemoryMax in its unit, or give a size");
}

void leave(Worker& worker, AsioRuntime& runtime, std::chrono::seconds notice) {
  const auto stop = [&worker, &runtime] {
    const auto end = [&runtime] {
      runtime.flush_log();
      std::_Exit(EXIT_SUCCESS);
    };
    worker.say_goodbye(end);
    runtime.after(kTimeForGoodbye, end);
  };
  if (is_being_terminated() && notice > 0s) {
    runtime.post([&worker, stop] { worker.hand_over(stop); });
    await_another_interruption(notice);
  }
  runtime.post(stop);
  std::this_thread::sleep_for(kTimeForGoodbye);
}

void run_worker(const WorkerCommand& command) {
  hold_termination(command.notice);
  const uint64_t memory = memory_cap(command);
  check_worker_memory("--memory", memory);
  for (const std::string& coordinator : command.coordinators) HostPort::parse(coordinator);
  // More threads than its quota would have the kernel stop them all, the loop too, in every period.
  const auto threads = static_cast<uint32_t>(std::min(command.threads.count(), cgroup_cores()));
  tune_allocator(static_cast<int>(threads), memory);

  const NodeOptions& node = command.node;
  const std::optional<Bits256> key = node.farm_key();
  if (node.secrets) make_only_private_files();
  AsioRuntime runtime(node.name, threads, node.log);
  LocalDisk disk(command.data_dir);
  TcpTransport transport(runtime, node.listen, node.advertised_host(node.listen),
                         {MemoryBudget(memory, threads).sockets, key, command.coordinators});
  const double cpu_before = cpu_seconds_used();
  const uint64_t kernel = kernel_probe();
  const double probe_seconds = cpu_seconds_used() - cpu_before;
  release_loader_pages();

  const auto give_up = [&runtime](const std::string& reason) {
    runtime.post([reason] { throw Failure("the farm refuses this worker: {}", reason); });
  };
  WorkerOptions options{node.name,
                        command.domain,
                        command.coordinators,
                        memory,
                        threads,
                        kernel,
                        give_up,
                        key ? TcpTransport::kTlsBytes : 0,
                        harbor_generator()};
  options.probe_microseconds = static_cast<uint32_t>(1e6 * probe_seconds);
  options.on_new_identity = [&runtime](const std::string& reason) {
    runtime.post([&runtime, reason] {
      runtime.warn("starting afresh: {}", reason);
      runtime.flush_log();
      restart_this_process();
    });
  };
  options.open_store =
      std::bind_front(open_store_of_a_node, std::ref(runtime), node.secrets.has_value());
  if (Denoiser::is_installed()) options.denoise = denoise_in_a_process;
  Worker worker(std::move(options), runtime, transport, disk);
  run_until_stopped(runtime,
                    fmt::format("at {}, with {} and {} thread(s); kernel {:016x}",
                                transport.address(), format_size(memory), threads, kernel),
                    [&] { leave(worker, runtime, command.notice); });
}

}  // namespace

void add_worker_command(CLI::App& program) {
  const auto options = std::make_shared<WorkerCommand>();
  CLI::App& command = *program.add_subcommand("worker", "Run one worker, in the foreground");
  options->node.add_to(command);
  command.add_option("--data-dir", options->data_dir, "Its own folder, on a local disk")
      ->type_name("DIR")
      ->required();
  command.add_option("--coordinators", options->coordinators, "Each coordinator's --listen")
      ->type_name("HOST:PORT,")
      ->delimiter(',')
      ->required();
  add_parsed_option(
      command, "--memory",
      [options](const std::string& text) { options->memory = parse_worker_memory(text); },
      "A cap on all that it keeps resident, page cache and socket buffers too. `cgroup` takes the "
      "limit that systemd, Slurm or a container enforces, and no size passes that")
      ->type_name("SIZE|cgroup")
      ->default_str(format_size(*options->memory));
  options->threads.add_to(command);
  command
      .add_option("--domain", options->domain,
                  "Workers with one label may fail together, so copies go to different ones "
                  "(default: the host name)")
      ->type_name("LABEL");
  const auto take_notice = [options](const std::string& text) {
    options->notice = std::chrono::seconds(parse_whole_number(text, 0, 3600));
  };
  add_parsed_option(
      command, "--notice", take_notice,
      "After SIGTERM, take at most this long to hand over what no worker that stays has")
      ->type_name("SECONDS")
      ->default_str(std::to_string(options->notice.count()));
  command.callback([options] { run_worker(*options); });
}

}  // namespace ferry
