#include <malloc.h>
#include <sys/prctl.h>

#include <fstream>

#include "base/system/resources.h"
#include "base/system/settled_bytes.h"
#include "cli/commands/commands.h"
#include "cli/ops/restart.h"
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

struct WorkerCommand {
  NodeOptions node{.listen = {"127.0.0.1", 7410}};
  std::string data_dir;
  std::vector<std::string> coordinators;
  // `cgroup` keeps the worker's cap equal to the one that the kernel enforces, so that the two
  // cannot be set apart by mistake. It is not the default because a worker may have no such limit.
  // Choose it under systemd, Slurm or a container. Its gain was not measured. See
  // journal/deployment.md.
  std::optional<uint64_t> memory = 512 * kMegabyte;  // If empty, the cgroup's limit is used.
  ThreadsOption threads;
  std::string domain = own_host_name();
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
  if (const std::optional<uint64_t> cap = command.memory ? command.memory : cgroup_memory_limit())
    return *cap;
  throw BadInput(
      "--memory: no cgroup limits this process; set MemoryMax in its unit, or give a size");
}

void run_worker(const WorkerCommand& command) {
  const uint64_t memory = memory_cap(command);
  check_worker_memory("--memory", memory);
  for (const std::string& coordinator : command.coordinators) HostPort::parse(coordinator);
  const auto threads = static_cast<uint32_t>(command.threads.count());
  tune_allocator(command.threads.count(), memory);

  const NodeOptions& node = command.node;
  const std::optional<Bits256> key = node.farm_key();
  AsioRuntime runtime(node.name, threads, node.log);
  LocalDisk disk(command.data_dir);
  TcpTransport transport(runtime, node.listen, node.advertised_host(node.listen),
                         {MemoryBudget(memory, threads).sockets, key, command.coordinators});
  const uint64_t kernel = kernel_probe();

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
  options.on_new_identity = [&runtime](const std::string& reason) {
    runtime.post([&runtime, reason] {
      runtime.warn("starting afresh: {}", reason);
      runtime.flush_log();
      restart_this_process();
    });
  };
  if (Denoiser::is_installed()) options.denoise = denoise_in_a_process;
  Worker worker(std::move(options), runtime, transport, disk);
  run_until_stopped(runtime,
                    fmt::format("at {}, with {} and {} thread(s); kernel {:016x}",
                                transport.address(), format_size(memory), threads, kernel),
                    [&worker] { worker.say_goodbye([] { std::_Exit(EXIT_SUCCESS); }); });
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
      "limit that systemd, Slurm or a container enforces")
      ->type_name("SIZE|cgroup")
      ->default_str(format_size(*options->memory));
  options->threads.add_to(command);
  command
      .add_option("--domain", options->domain,
                  "Workers with one label may fail together, so copies go to different ones "
                  "(default: the host name)")
      ->type_name("LABEL");
  command.callback([options] { run_worker(*options); });
}

}  // namespace ferry
